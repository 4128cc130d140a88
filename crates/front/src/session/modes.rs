//! A transaction's modes, and the statements that mind what kind of transaction they are in.
//!
//! Only READ ONLY changes what a transaction may do, since all are strictly serializable. But each mode
//! is fixed when PostgreSQL fixes it, so that code which is handed a read-only transaction cannot lift that.

use sql::scan::{Control, Modes, Placement, Query, Scanned};
use values::{Result, SqlState, fail};

use super::{Origin, Session, transaction::Status};
use crate::{Backend, Ending, settings};

/// The modes' names as settings.
pub const ISOLATION: &str = "transaction_isolation";
pub const READ_ONLY: &str = "transaction_read_only";
pub const DEFERRABLE: &str = "transaction_deferrable";

/// Whether PostgreSQL takes the transaction's snapshot to run it, which fixes the modes.
pub fn runs_on_snapshot(statement: &Scanned) -> bool {
    use Control::*;
    match statement {
        Scanned::Query(query) => !matches!(query.placement, Placement::LockTable | Placement::SetConstraints),
        Scanned::Copy(_) => true,
        Scanned::Control(control) => match control {
            Begin { .. } | Commit { .. } | Rollback { .. } | Savepoint(_) | Release(_) | RollbackTo(_) => {
                false
            }
            Set { .. } | SetTransaction(_) | SetDefaultModes(_) | Reset(_) | Show(_) => false,
            Listen(_) | Unlisten(_) | SetSnapshot(_) => false,
            Nothing(tag) => tag.starts_with("DISCARD"),
            _ => true,
        },
    }
}

/// Whether it does so already for Parse and Bind.
pub fn plans_on_snapshot(statement: Option<&Scanned>) -> bool {
    matches!(
        statement,
        Some(Scanned::Query(Query { may_change_schema: false, .. }) | Scanned::Control(Control::Select(_)))
    )
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn is_read_only(&self) -> bool {
        self.has_read_only_mode() || self.as_of().is_some()
    }

    /// The defaults count as they were when the transaction began.
    pub(super) fn has_read_only_mode(&self) -> bool {
        self.block.modes.read_only.unwrap_or(self.settings.at_start().read_only) || self.backend.is_standby()
    }

    /// The mode that has this name as a setting.
    pub(super) fn show_mode(&self, name: &str) -> Result<String> {
        let Modes { isolation, read_only, deferrable } = self.block.modes;
        let chosen = match name {
            ISOLATION => isolation,
            READ_ONLY if self.backend.is_standby() => Some("on"),
            READ_ONLY => read_only.map(settings::on_or_off),
            _ => deferrable.map(settings::on_or_off),
        };
        chosen.map_or_else(|| self.settings.at_start().get(&format!("default_{name}")), |it| Ok(it.into()))
    }

    /// With none left to the defaults, for AND CHAIN to hand on.
    pub(super) fn all_modes(&self) -> Result<Modes> {
        Ok(Modes {
            isolation: Some(settings::isolation(ISOLATION, &self.show_mode(ISOLATION)?)?),
            read_only: Some(self.has_read_only_mode()),
            deferrable: Some(settings::boolean(DEFERRABLE, &self.show_mode(DEFERRABLE)?)?),
        })
    }

    pub(super) fn set_modes(&mut self, Modes { isolation, read_only, deferrable }: Modes) -> Result<()> {
        if self.block.has_snapshot || self.block.savepoint.is_some() {
            let refused = match (isolation, read_only, deferrable) {
                (Some(level), ..) if level != self.show_mode(ISOLATION)? => Some("the isolation level"),
                (_, Some(false), _) if self.has_read_only_mode() => Some("transaction read-write mode"),
                (.., Some(_)) => Some("[NOT] DEFERRABLE"),
                _ => None,
            };
            if let Some(mode) = refused {
                fail!(ACTIVE_TRANSACTION, "{mode} must be set before any query or savepoint");
            }
        }
        let modes = &mut self.block.modes;
        modes.isolation = isolation.or(modes.isolation);
        modes.read_only = read_only.or(modes.read_only);
        modes.deferrable = deferrable.or(modes.deferrable);
        Ok(())
    }

    pub(super) fn set_mode(&mut self, name: &str, value: &str) -> Result<()> {
        let mut modes = Modes::default();
        match name {
            ISOLATION => modes.isolation = Some(settings::isolation(name, value)?),
            READ_ONLY => modes.read_only = Some(settings::boolean(name, value)?),
            _ => modes.deferrable = Some(settings::boolean(name, value)?),
        }
        self.set_modes(modes)
    }

    /// A query of several statements counts as a block. A pipeline does not.
    pub(super) fn is_in_block(&self) -> bool {
        !matches!(self.block.status, Status::Idle) || self.block.is_implicit
    }

    pub(super) fn warn_outside_block(&mut self, command: &str) {
        if !self.is_in_block() {
            let message = format!("{command} can only be used in transaction blocks");
            self.warn(SqlState::NO_ACTIVE_TRANSACTION, &message);
        }
    }

    pub(super) fn check_placement(&mut self, placement: Placement) -> Result<()> {
        match placement {
            Placement::Alone(command)
                if let Some(tag) = command.strip_suffix(" CONCURRENTLY")
                    && self.is_read_only() =>
            {
                fail!(READ_ONLY_TRANSACTION, "cannot execute {tag} in a read-only transaction")
            }
            Placement::Alone(command) if self.is_in_block() => {
                fail!(ACTIVE_TRANSACTION, "{command} cannot run inside a transaction block")
            }
            Placement::Alone(command) if self.block.statements > 1 => {
                fail!(ACTIVE_TRANSACTION, "{command} cannot be executed within a pipeline")
            }
            Placement::LockTable if !self.is_in_block() => {
                fail!(NO_ACTIVE_TRANSACTION, "LOCK TABLE can only be used in transaction blocks")
            }
            Placement::SetConstraints => self.warn_outside_block("SET CONSTRAINTS"),
            Placement::Anywhere | Placement::Alone(_) | Placement::LockTable => {}
        }
        Ok(())
    }

    /// A statement that must be alone commits at once, whatever follows it in its pipeline.
    pub(super) async fn commit_alone(&mut self) -> Result<()> {
        match self.position.origin {
            Origin::Extended => Box::pin(self.end_transaction(Ending::Commit)).await,
            Origin::Query | Origin::Sync => Ok(()),
        }
    }
}
