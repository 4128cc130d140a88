//! A setting that a statement reads must stay as it is while that statement runs.
//!
//! PostgreSQL reads it afresh for each row. SQLite may read it once, and we may work out all rows before the calls that
//! belong between them. So a statement that both reads a setting and has it changed is refused, whichever comes first.

use values::{Result, SqlError, SqlState, Value};

use super::{Running, overlap::Open};
use crate::sqlite::context::Context;

/// A setting that a statement has read, or that one of its calls has left behind.
pub struct Seen {
    name: String,
    first_value: Option<String>,
    is_read: bool,
    has_changed: bool,
}

const HINT: &str = "Change the setting in a statement of its own, or give the function a SET clause.";

impl Open {
    fn note_setting(&mut self, name: &str, value: Option<&str>, is_read: bool) -> Result<()> {
        account::spend(self.settings.len())?;
        let Some(seen) = self.settings.iter_mut().find(|it| it.name.eq_ignore_ascii_case(name)) else {
            let first_value = value.map(String::from);
            self.settings.push(Seen { name: name.into(), first_value, is_read, has_changed: false });
            return Ok(());
        };
        seen.is_read |= is_read;
        seen.has_changed |= seen.first_value.as_deref() != value;
        if seen.is_read && seen.has_changed {
            return Err(SqlError::unsupported(
                format_args!("changing {name} in the middle of a statement that reads it"),
                HINT,
            ));
        }
        Ok(())
    }

    /// A setting that is missing or empty may fail a statement before the call that PostgreSQL would have made first.
    pub(super) fn doubt(&self, error: &mut SqlError) {
        let is_blank = |it: &&Seen| it.is_read && it.first_value.as_deref().is_none_or(str::is_empty);
        if self.calls_volatile
            && self.calls == 0
            && [SqlState::UNDEFINED_OBJECT, SqlState::INVALID_TEXT].contains(&error.state)
            && let Some(Seen { name, .. }) = self.settings.iter().find(is_blank)
        {
            *error = SqlError::unsupported(
                format_args!("reading {name}, which is not set, beside a function that may set it"),
                HINT,
            );
        }
    }
}

impl Running {
    /// A STABLE function may be called once for all rows, so what it reads counts for its caller, unless a SET clause gave it.
    fn note_reading(&mut self, name: &str, value: Option<&str>, is_in_order: bool) -> Result<()> {
        let has_clause = self.clauses.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        if !has_clause {
            self.overlap.use_setting(name, false)?;
        }
        if let Some(caller) = self.overlap.stable_caller() {
            return if has_clause { Ok(()) } else { caller.note_setting(name, value, true) };
        }
        let own = self.overlap.innermost();
        if own.depth == self.calls && (own.is_writing || !is_in_order) {
            own.note_setting(name, value, true)?;
        }
        Ok(())
    }
}

impl Context {
    /// For a call of `current_setting`. It `is_in_order` with its row's other calls unless SQLite makes it.
    pub fn note_setting_read(
        &mut self,
        name: &Value,
        value: &Result<Value>,
        is_in_order: bool,
    ) -> Result<()> {
        let (Some(running), Value::Text(name)) = (&mut self.running, name) else { return Ok(()) };
        running.note_reading(
            name,
            value.as_ref().ok().filter(|it| !it.is_null()).map(Value::text),
            is_in_order,
        )
    }

    pub fn note_zone_read(&mut self) -> Result<()> {
        let Some(running) = &mut self.running else { return Ok(()) };
        running.note_reading("timezone", Some(self.env.zone.name()), false)
    }

    /// Comes when the innermost statement goes on after a call. A change that the call has put back does not count.
    pub fn note_settings_left(&mut self) -> Result<()> {
        let running = self.running();
        if running.overlap.innermost().depth != running.calls {
            return Ok(());
        }
        for name in Vec::from_iter(running.settings.iter().chain(&running.clauses).map(|it| it.name.clone()))
        {
            let value = self.setting_at_hand(&name).unwrap_or_default();
            self.running().overlap.innermost().note_setting(&name, value.as_deref(), false)?;
        }
        Ok(())
    }
}
