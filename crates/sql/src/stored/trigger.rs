//! Testing a trigger's condition, and calling its function.

use std::sync::Arc;

use catalog::{
    STORED_PATH, Table,
    objects::Declared,
    polymorphic::Routine,
    routine::{Function, Language, Returns},
    trigger::{Event, Moment, Trigger},
};
use values::{Result, Typmod, Value};

use super::{
    assign::{check_structure, refit},
    call::enter,
    compile::{Compiled, TRIGGER_VARIABLES},
    exception::may_catch,
    frame::Frame,
};
use crate::{
    run::Row,
    sqlite::Connection,
    variables::{Datum, Shape, Transition},
};

/// What a trigger is fired for. Its rows have a value for each column, dropped ones too.
#[derive(Clone, Copy)]
pub struct Firing<'a> {
    pub table: &'a Table,
    pub shape: &'a Arc<Shape>,
    pub event: Event,
    pub old: Option<&'a Row>,
    pub new: Option<&'a Row>,
}

impl Firing<'_> {
    fn show_rows(self, frame: &mut Frame) -> Result<()> {
        for (variable, row) in [self.new, self.old].into_iter().enumerate() {
            let live = |row: &Row| self.table.live_columns().map(|(at, _)| row[at].copy()).collect();
            frame.data[variable] = Datum::Row(Some(self.shape.clone()), row.map(live).transpose()?);
        }
        Ok(())
    }

    pub fn meets(self, connection: &Connection, trigger: &Trigger) -> Result<bool> {
        self.judge(connection, trigger, false)
    }

    /// Keeps what a WHEN says now for when its turn comes, unless it is VOLATILE. An error waits for that turn too.
    pub fn judge_ahead(self, connection: &Connection, trigger: &Trigger) -> Result<()> {
        match self.judge(connection, trigger, true) {
            Err(error) if error.is_refusal() || may_catch(connection, &error) => {
                connection.context().running().is_raising = false;
                Ok(())
            }
            judged => judged.map(drop),
        }
    }

    fn judge(self, connection: &Connection, trigger: &Trigger, is_ahead: bool) -> Result<bool> {
        let Some(condition) = &trigger.condition else { return Ok(true) };
        let schema = connection.context().running().schema.clone();
        let compiled = schema.compiled(Routine::plain(trigger.id), STORED_PATH, || {
            let test = Function::new(Language::Statements, format!("SELECT {condition}"), Returns::Trigger);
            Compiled::new(&schema.catalog, STORED_PATH, "", &test, Default::default())
        })?;
        let mut frame = Frame::new(connection, &compiled);
        self.show_rows(&mut frame)?;
        let path = std::mem::replace(&mut connection.context().path, STORED_PATH.into());
        let prepared = frame.prepare(0);
        connection.context().path = path;
        let (prepared, mut key) = (prepared?, Vec::new());
        if is_ahead && (prepared.plan.reads_afresh || prepared.plan.is_volatile) {
            return Ok(false);
        }
        let mut context = connection.context();
        let running = context.running();
        let own = running.overlap.innermost();
        if is_ahead || !own.verdicts.is_empty() {
            let given = prepared.uses.read(&frame.data)?;
            key = postcard::to_stdvec(&(trigger.id, self.table.id, given, &running.settings))
                .expect("plain data serializes");
            if let Some(verdict) = own.verdicts.get(&key) {
                return verdict.clone();
            }
        }
        own.is_judging = true;
        drop(context);
        let verdict =
            frame.evaluate_prepared(prepared).map(|it| matches!(it, Datum::Scalar(_, Value::Bool(true))));
        let mut context = connection.context();
        let own = context.running().overlap.innermost();
        own.is_judging = false;
        own.verdicts.extend(is_ahead.then(|| (key, verdict.clone())));
        verdict
    }

    /// Returns the values of the live columns in the row that the function returned, if it did.
    pub fn fire(
        self,
        connection: &Connection,
        trigger: &Trigger,
        transitions: Vec<Transition>,
    ) -> Result<Option<Row>> {
        crate::permit::check_reach(connection, |reach, _| reach.add(self.table.id, true))?;
        let context = connection.context();
        let arguments = Vec::from_iter(trigger.arguments.iter().map(|it| Value::from(&**it)));
        let facts: [Value; TRIGGER_VARIABLES.len()] = [
            trigger.name.as_str().into(),
            trigger.timing().into(),
            trigger.moment.level().into(),
            self.event.keyword().into(),
            i64::from(context.moved(self.table.id)).into(),
            self.table.name.as_str().into(),
            self.table.name.as_str().into(),
            context.catalog.schema_name(self.table.schema).unwrap_or_default().into(),
            (arguments.len() as i64).into(),
            if arguments.is_empty() { Value::Null } else { Value::Array(arguments) },
        ];
        drop(context);
        connection.context().running().trigger_depth += 1;
        let returned = enter(connection, Routine::plain(trigger.function), |_, frame| {
            frame.transitions = transitions;
            self.show_rows(frame)?;
            for ((variable, (_, ty)), fact) in frame.data[2..].iter_mut().zip(TRIGGER_VARIABLES).zip(facts) {
                *variable = Datum::of(ty, fact);
            }
            frame.run_body()
        });
        connection.context().running().trigger_depth -= 1;
        if returned.is_ok() && trigger.moment == Moment::BEFORE_ROW {
            connection.context().note_settings_left()?;
        }
        let Some(Datum::Row(Some(shape), Some(row))) = returned?.pop() else { return Ok(None) };
        if !Arc::ptr_eq(&shape, self.shape) && trigger.moment.is_per_row {
            // NEW and OLD lose their columns' modifiers on their way through an expression, but not their names.
            let outline = |(name, own): &(String, Declared)| (name.clone(), own.ty.opened());
            if shape.fields.iter().all(|(_, own)| own.typmod == Typmod::NONE)
                && shape.fields.iter().map(outline).eq(self.shape.fields.iter().map(outline))
            {
                return refit(connection, &shape, row, self.shape).map(Some);
            }
            let what = "returned row structure does not match the structure of the triggering table";
            check_structure(&shape, &Datum::Row(Some(self.shape.clone()), None), what)?;
        }
        Ok(Some(row))
    }
}
