//! What an operator relies on, on real processes.

mod as_of;
mod backup;
mod building;
mod check_bucket;
#[path = "../common/mod.rs"]
mod common;
mod copies;
mod deploying;
mod door;
mod erasing;
mod export;
mod history;
mod limits;
mod loading;
mod losses;
mod membership;
mod memory;
mod minio;
mod observing;
mod on_call;
#[path = "../../../lab/tests/proxy/mod.rs"]
mod proxy;
mod reused_names;
mod standby;
mod strangers;
mod support;
mod surroundings;
mod tenants;
mod upgrading;
mod verify;
