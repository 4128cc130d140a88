//! Asks a real PostgreSQL and this crate the same questions, and compares type, text and SQLSTATE.
//! The overloads to try come from PostgreSQL's catalog, so our own tables cannot hide a gap.
//!
//! `SEED` picks other arguments, and `SCALE` multiplies how many.

mod calls;
mod codecs;
mod oracle;
mod samples;
