//! What an operator relies on, on real processes.

mod export;
mod membership;
mod observing;
mod strangers;
mod support;
mod verify;
