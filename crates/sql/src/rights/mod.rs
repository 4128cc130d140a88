//! Who owns a database's objects, and who else may use them.
//!
//! Roles belong to the cluster, and a statement brings what must be known of its own: an [`Actor`]. What that role may
//! do is the sum of its [`Privileges`](crate::Privileges) on the whole database and of what the database's [`Rights`]
//! give it. Those are stored beside the catalog and not in it, so merchants whose roles differ still share their plans.
//!
//! | Where | Does |
//! |---|---|
//! | `bind::needs`, `bind::policies`, `bind::barrier` | Say what a plan [`Demands`], and write policies into it |
//! | `permit` | Compares that with the actor's [`Authority`], each time that the plan runs |
//! | `define::{authorize, reserved}` | Say who may make a definition |
//! | `define::suspects` | Notes the code that a role has put on what is not its own |
//! | `reach` | Keeps a merchant's code from what is hidden from it, when it runs with another role's rights |
//! | `define::{grant, ownership, policy}` | Change the rights |
//! | `system::rights` | Shows them |

mod actor;
mod allowed;
mod authority;
mod change;
mod ledger;
mod makers;
mod reach;
mod record;
mod stored;
mod suspects;

pub use actor::{ADMINISTRATOR, Actor, EVERYONE, Group, Principal, RoleKey};
pub use allowed::{Allowed, Kind};
pub use authority::{Authority, Demands, Need, RowRule, denied};
pub use change::{Permissions, RightsChange};
pub use ledger::{is_ledger, ledger, ledger_denied};
pub use makers::Makers;
pub use reach::{Reach, calls_functions};
pub use record::{List, Rights, WHOLE};
pub use suspects::Suspects;
