//! The statements that the session answers itself.

use std::sync::Arc;

use futures::FutureExt;
use sql::{
    Answer, Arguments, Column, Command, Format, Source,
    scan::{Call, Control, Modes, Operand, Placement, SessionFunction},
};
use values::{Result, SqlError, SqlState, Type, fail};

use super::{
    Session,
    modes::{DEFERRABLE, ISOLATION, READ_ONLY},
    pending::Reply,
};
use crate::{
    Backend, Ending, UNCOUNTED_BYTES,
    limits::Limit,
    settings::{self, AS_OF, RETENTION, Settings},
};

/// A reply that the session makes itself is not counted first, so it must be small.
const MAX_ROW_BYTES: usize = UNCOUNTED_BYTES;

const ROLE_SETTINGS: [&str; 2] = ["session_authorization", "role"];

pub fn columns(control: &Control) -> Option<Arc<[Column]>> {
    let column = |name: &str, ty: Type| Column::new(name, ty.oid(), -1);
    let of_call = |call: &Call| match call.function {
        SessionFunction::SetConfig | SessionFunction::CurrentSetting => column(&call.label, Type::Text),
        SessionFunction::ExportSnapshot => column(&call.label, Type::Text),
        SessionFunction::CurrentDatabase => column(&call.label, Type::Name),
        SessionFunction::BackendPid => column(&call.label, Type::Int4),
        SessionFunction::AdvisoryUnlockAll => column(&call.label, Type::Void),
    };
    match control {
        Control::Show(name) => Some([column(settings::spelling(name), Type::Text)].into()),
        Control::Select(calls) => Some(calls.iter().map(of_call).collect()),
        Control::Each { .. } => Some(sql::across::Gather::columns_of_each()),
        _ => None,
    }
}

/// Fills in the types of the parameters that the client did not declare.
pub fn complete_parameter_types(control: &Control, types: &mut Vec<u32>) {
    let Control::Select(calls) = control else { return };
    for call in calls {
        let switch = if call.function == SessionFunction::SetConfig { 2 } else { 1 };
        for (place, operand) in call.operands.iter().enumerate() {
            let &Operand::Parameter(index) = operand else { continue };
            let index = usize::from(index);
            types.resize(types.len().max(index + 1), 0);
            if types[index] == 0 {
                types[index] = if place == switch { Type::Bool } else { Type::Text }.oid();
            }
        }
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn control(
        &mut self,
        control: &Control,
        arguments: &Arguments,
        reply: Reply,
    ) -> Result<()> {
        if let Control::Set { local: true, .. } = control {
            self.warn_outside_block("SET LOCAL");
        }
        if let Control::Savepoint(_) | Control::Release(_) | Control::RollbackTo(_) = control {
            self.block.fresh_starts.clear();
        }
        let tag = match control {
            Control::Begin { tag, modes } => {
                self.begin(*modes)?;
                tag
            }
            Control::Commit { chain } => self.end_block(Ending::Commit, *chain).await?,
            Control::Rollback { chain } => self.end_block(Ending::Rollback, *chain).await?,
            Control::PrepareTransaction => self.prepare_transaction().await?,
            Control::Savepoint(name) => self.savepoint(name).map(|()| "SAVEPOINT")?,
            Control::Release(name) => self.release(name).map(|()| "RELEASE")?,
            Control::RollbackTo(name) => self.roll_back_to(name).await.map(|()| "ROLLBACK")?,
            Control::Set { name, values, local } if values.is_empty() => {
                self.reset(name, *local)?;
                self.follow_wish().await.map(|()| "SET")?
            }
            Control::Set { name, values, local } => {
                let as_of = self.as_of();
                self.set(name, &values[0], *local, |settings| settings.set(name, values))?;
                if self.as_of() != as_of {
                    self.check_moment().boxed().await?;
                }
                self.follow_wish().await?;
                "SET"
            }
            Control::SetTransaction(modes) => {
                self.warn_outside_block("SET TRANSACTION");
                self.set_modes(*modes)?;
                "SET"
            }
            Control::SetSnapshot(name) => self.import_snapshot(name).boxed().await.map(|()| "SET")?,
            Control::SetDefaultModes(modes) => self.set_default_modes(*modes).map(|()| "SET")?,
            Control::Reset(Some(name)) => {
                self.reset(name, false)?;
                self.follow_wish().await.map(|()| "RESET")?
            }
            Control::Reset(None) => self.reset_all().map(|()| "RESET")?,
            Control::Deallocate(Some(name)) => {
                self.statements.get(name)?;
                self.statements.remove(name);
                "DEALLOCATE"
            }
            Control::Deallocate(None) => {
                self.statements.remove_all_named();
                "DEALLOCATE ALL"
            }
            &Control::Fetch { ref name, motion, returns_rows } => {
                return self.fetch(name, super::cursor::Travel { motion, returns_rows }, reply).boxed().await;
            }
            Control::Close(Some(name)) => {
                self.run_pending_in_passing().boxed().await?;
                if self.portals.cursor(name).is_none() {
                    self.portals.get(name)?;
                }
                self.close_portal(name).await?;
                "CLOSE CURSOR"
            }
            Control::Close(None) => {
                self.close_portals().await?;
                "CLOSE CURSOR ALL"
            }
            Control::DiscardAll => self.discard_all().await.map(|()| "DISCARD ALL")?,
            Control::DiscardSequences => {
                self.discard_sequences().boxed().await.map(|()| "DISCARD SEQUENCES")?
            }
            Control::DiscardTemporary => self.discard_temporary().boxed().await.map(|()| "DISCARD TEMP")?,
            Control::Prepare { name, types, text } => {
                Box::pin(self.prepare(name, types, text)).await.map(|()| "PREPARE")?
            }
            Control::Execute { name, arguments, explaining } => {
                return Box::pin(self.execute_named(name, arguments, *explaining, reply)).await;
            }
            Control::AlterSystem { name, values } => {
                self.alter_system(name.as_deref(), values).boxed().await.map(|()| "ALTER SYSTEM")?
            }
            Control::Listen(channel) => self.listen(channel).boxed().await.map(|()| "LISTEN")?,
            Control::Unlisten(channel) => self.unlisten(channel.as_deref()).map(|()| "UNLISTEN")?,
            Control::Import(import) => {
                self.import_foreign_schema(import).boxed().await.map(|()| "IMPORT FOREIGN SCHEMA")?
            }
            Control::Each { query, databases } => {
                return self.run_on_each(query, databases, reply).boxed().await;
            }
            Control::Nothing(tag) => tag,
            Control::Role { tag, changes, says_schema } => {
                if *says_schema {
                    self.check_schemas_are_databases()?;
                }
                self.change_roles(tag, changes).await.map(|()| *tag)?
            }
            Control::Show(_) | Control::Select(_) => {
                return Box::pin(self.answer_from_session(control, arguments, reply)).await;
            }
        };
        self.replies.command_complete(tag);
        Ok(())
    }

    /// Three settings are the transaction's modes under other names. The others get `change`.
    fn set(
        &mut self,
        name: &str,
        value: &str,
        local: bool,
        change: impl Fn(&mut Settings) -> Result<()>,
    ) -> Result<()> {
        match name {
            ISOLATION | READ_ONLY | DEFERRABLE => self.set_mode(name, value),
            AS_OF => self.set_moment(value, local),
            _ => {
                self.access.check_setting(name, value, self.current_database())?;
                self.settings.change(local, change)
            }
        }
    }

    pub(super) fn show(&self, name: &str) -> Result<String> {
        match name {
            ISOLATION | READ_ONLY | DEFERRABLE => self.show_mode(name),
            "all" => Err(SqlError::unsupported("SHOW ALL", "Show settings one by one.")),
            _ if let Some(limit) = Limit::named(name) => {
                Ok(self.access.show(limit, self.current_database(), &self.settings.current.limits))
            }
            _ => self.settings.current.get(name),
        }
    }

    pub(super) fn all_settings(&self) -> Vec<(String, String)> {
        let names =
            self.settings.current.names().chain([ISOLATION, READ_ONLY, DEFERRABLE]).chain(Limit::settings());
        let shown = |name: &str| Some((name.to_owned(), self.show(&name.to_ascii_lowercase()).ok()?));
        names.filter_map(shown).chain(self.settings.current.ever_set()).collect()
    }

    fn reset(&mut self, name: &str, local: bool) -> Result<()> {
        self.settings.change(local, |settings| settings.reset(name, &self.initial))
    }

    fn reset_all(&mut self) -> Result<()> {
        self.settings.change(false, |settings| {
            let before = std::mem::replace(settings, (*self.initial).clone());
            settings.channels.clone_from(&before.channels);
            settings.keep_names_of(&before);
            // As in PostgreSQL, the role stays.
            ROLE_SETTINGS
                .iter()
                .filter(|_| before.wish.is_some())
                .try_for_each(|name| settings.reset(name, &before))
        })
    }

    fn set_default_modes(&mut self, modes: Modes) -> Result<()> {
        let defaults = [
            ("default_transaction_isolation", modes.isolation),
            ("default_transaction_read_only", modes.read_only.map(settings::on_or_off)),
            ("default_transaction_deferrable", modes.deferrable.map(settings::on_or_off)),
        ];
        for (name, value) in defaults.into_iter().filter_map(|(name, value)| Some((name, value?))) {
            self.settings.change(false, |settings| settings.set_from_text(name, value))?;
        }
        Ok(())
    }

    async fn discard_all(&mut self) -> Result<()> {
        self.check_placement(Placement::Alone("DISCARD ALL"))?;
        self.statements.remove_all_named();
        self.portals.cursors.clear();
        self.release_temporary().boxed().await?;
        self.release_session_locks().boxed().await?;
        self.reset_all()?;
        if self.settings.current.wish.is_some() {
            ROLE_SETTINGS.iter().try_for_each(|name| self.reset(name, false))?;
        }
        self.unlisten(None)?;
        self.drew = Default::default();
        self.commit_alone().await
    }

    async fn discard_sequences(&mut self) -> Result<()> {
        self.run_pending_in_passing().await?;
        self.drew = Default::default();
        Ok(())
    }

    async fn answer_from_session(
        &mut self,
        control: &Control,
        arguments: &Arguments,
        reply: Reply,
    ) -> Result<()> {
        let (command, fields) = match (control, &reply) {
            (Control::Show(name), _) if name == RETENTION => {
                (Command::Show, vec![Some(self.show_retention().boxed().await?.into_bytes())])
            }
            (Control::Show(name), _) => (Command::Show, vec![Some(self.show(name)?.into_bytes())]),
            (Control::Select(calls), Reply::Rows { formats, .. }) => {
                let (mut fields, mut bytes) = (Vec::with_capacity(calls.len()), 0);
                for (column, call) in calls.iter().enumerate() {
                    self.spend(0).await?;
                    if call.function == SessionFunction::AdvisoryUnlockAll {
                        self.release_session_locks().boxed().await?;
                    } else if call.function == SessionFunction::ExportSnapshot {
                        self.export_snapshot().boxed().await?;
                    }
                    let as_of = self.as_of();
                    let field = match asks_for_retention(call, arguments) {
                        true => Some(self.show_retention().boxed().await?.into_bytes()),
                        false => self.call(call, arguments, formats.of(column))?,
                    };
                    if self.as_of() != as_of {
                        self.check_moment().boxed().await?;
                    }
                    self.follow_wish().await?;
                    bytes += field.as_ref().map_or(0, Vec::len);
                    if bytes > MAX_ROW_BYTES {
                        fail!(LIMIT_EXCEEDED, "one query may show at most {MAX_ROW_BYTES} bytes of settings");
                    }
                    fields.push(field);
                }
                (Command::Select, fields)
            }
            _ => unreachable!("only SHOW and SELECT return rows"),
        };
        self.answer(reply, Answer::one_row(command, columns(control).unwrap_or_default(), &fields));
        Ok(())
    }

    fn call(&mut self, call: &Call, arguments: &Arguments, format: Format) -> Result<Option<Vec<u8>>> {
        let operands: Vec<_> =
            call.operands.iter().map(|it| operand(it, arguments)).collect::<Result<_>>()?;
        if operands.iter().any(|operand| operand.len() > MAX_ROW_BYTES) {
            fail!(LIMIT_EXCEEDED, "a setting's name or value is too long");
        }
        let name = operands.first().map(|name| name.to_ascii_lowercase()).unwrap_or_default();
        let text = match (call.function, &operands[..]) {
            (SessionFunction::SetConfig, [_, value, local]) => {
                let local = settings::boolean("is_local", local)?;
                self.set(&name, value, local, |settings| settings.set_from_text(&name, value))?;
                self.show(&name)?
            }
            (SessionFunction::CurrentSetting, [_, missing_ok])
                if settings::boolean("missing_ok", missing_ok)? =>
            {
                match self.show(&name) {
                    Err(error) if error.state == SqlState::UNDEFINED_OBJECT => return Ok(None),
                    shown => shown?,
                }
            }
            (SessionFunction::SetConfig | SessionFunction::CurrentSetting, _) => self.show(&name)?,
            (SessionFunction::ExportSnapshot, _) => self.snapshot_name(),
            (SessionFunction::CurrentDatabase, _) => self.own.to_string(),
            (SessionFunction::BackendPid, _) if format == Format::Binary => {
                return Ok(Some(self.seat.process.to_be_bytes().into()));
            }
            (SessionFunction::BackendPid, _) => self.seat.process.to_string(),
            (SessionFunction::AdvisoryUnlockAll, _) => String::new(),
        };
        Ok(Some(text.into_bytes()))
    }
}

fn asks_for_retention(call: &Call, arguments: &Arguments) -> bool {
    call.function == SessionFunction::CurrentSetting
        && operand(&call.operands[0], arguments).is_ok_and(|name| name.eq_ignore_ascii_case(RETENTION))
}

pub fn operand<'a>(operand: &'a Operand, arguments: &'a Arguments) -> Result<&'a str> {
    let argument = match operand {
        Operand::Constant(text) => return Ok(text),
        Operand::Parameter(index) => arguments.iter().nth(usize::from(*index)),
    };
    match argument.map(|argument| (argument.source, argument.oid, argument.bytes)) {
        Some((Source::Parameter(Format::Binary), oid, Some([byte]))) if oid == Type::Bool.oid() => {
            Ok(settings::on_or_off(*byte != 0))
        }
        Some((_, _, Some(bytes))) => str::from_utf8(bytes).map_err(|_| SqlError::not_utf8()),
        Some((_, _, None)) => Err(SqlError::unsupported("NULL as a setting's name or value", "Use RESET.")),
        None => fail!(UNDEFINED_PARAMETER, "there is no such parameter"),
    }
}
