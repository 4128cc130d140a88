//! What an operator relies on, on real processes.

mod export;
mod strangers;
mod support;
mod verify;
