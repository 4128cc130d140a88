//! The interpreter of stored code: functions and procedures in PL/pgSQL or of several statements of SQL, and DO.
//!
//! It runs inside the statement that calls it, on that statement's connection, account, clock and random numbers, and
//! with its sender's rights unless it is SECURITY DEFINER. So limits, timeouts and replays need to know nothing of it, and recovery never runs it.
//!
//! | File | Does |
//! |---|---|
//! | `call`, `trigger`, `aggregate` | Takes a call from its arguments to its result |
//! | `compile`, `prepare` | Read a body once for each schema, and plan each of its statements when it is first reached |
//! | `frame`, `assign` | Hold a call's variables, and fit values to them |
//! | `interpret`, `loops`, `cursor`, `exception` | Carry out its statements |
//! | `unfetched` | Watches what a loop's query has done for rows that are not due yet |
//! | `pause` | Leaves a procedure at COMMIT, or for another database, and comes back to it |
//! | `settings` | Carries out SET, and leaves statements about roles to the session |
//! | `search_path` | Keeps a function's own path, and looks it up at each call |
//! | `nested` | Runs one statement of SQL inside another |
//! | `turns` | Refuses what would show that a plan makes its calls in another order than PostgreSQL, or more often |
//! | `running`, `overlap`, `lead` | What the calls of one statement share, and what they may not do to each other's tables |

mod aggregate;
mod assign;
mod call;
mod compile;
mod cursor;
mod exception;
mod frame;
mod interpret;
mod lead;
mod loops;
mod nested;
mod overlap;
mod pause;
mod prepare;
mod running;
pub mod search_path;
mod settings;
mod steady;
mod trigger;
mod turns;
pub mod unfetched;

pub use call::{check_body, from_sqlite, rows, run_block, value, within};
pub use compile::Programs;
pub use lead::Stage;
pub use overlap::Overlap;
pub use running::Running;
pub use settings::{check_reserved_prefix, checked_setting, is_applications_own};
pub use trigger::Firing;
pub use turns::Touch;
