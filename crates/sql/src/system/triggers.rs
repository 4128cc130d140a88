//! What the catalogs say of triggers.

use catalog::{
    Catalog, Deferral,
    trigger::{Event, Trigger},
};
use values::{
    Type::{Bool, Int4, Oid, Text},
    Value, quote_identifier as quote,
};

use super::{
    Datum, Table,
    depend::Address,
    describe::{self, Describer},
    functions::{Builtin, define, id},
    objects::address,
    row, spell,
};

/// A constraint trigger and its constraint share one oid.
pub fn constraint_rows(catalog: &Catalog) -> impl Iterator<Item = super::Row> {
    catalog.triggers().filter_map(|(table, trigger)| {
let Deferral { deferrable, deferred } = trigger.constraint?;
Some(row![oid: trigger.id, conname: &trigger.name, connamespace: table.schema, contype: "t", conrelid: table.id, connoinherit: true,
            condeferrable: deferrable, condeferred: deferred, confupdtype: " ", confdeltype: " ", confmatchtype: " "])
})
}

pub fn constraint(catalog: &Catalog, id: catalog::Id) -> Option<String> {
    let Deferral { deferrable, deferred } = catalog.triggers().find(|(_, it)| it.id == id)?.1.constraint?;
    Some(describe::flags(&[
        (true, "TRIGGER"),
        (deferrable, " DEFERRABLE"),
        (deferred, " INITIALLY DEFERRED"),
    ]))
}

pub const TABLES: &[Table] = &[
    Table {
        name: "pg_trigger",
        columns: "",
        rows: |context| {
            let of = |(table, trigger): (&catalog::Table, &Trigger)| {
                let timing = if trigger.is_instead { 64 } else { 2 * i32::from(trigger.moment.is_before) };
                let Deferral { deferrable, deferred } = trigger.constraint.unwrap_or_default();
                let events: i32 = trigger.events.iter().map(|&event| 4 << event as i32).sum();
                let arguments = trigger.arguments.iter().flat_map(|it| it.bytes().chain([0])).collect();
                let mut row = row![oid: trigger.id, tgrelid: table.id, tgname: &trigger.name, tgfoid: trigger.function,
                    tgtype: i32::from(trigger.moment.is_per_row) + timing + events,
                    tgparentid: table.original_of(trigger.id).unwrap_or(0),
                    tgconstraint: trigger.constraint.map_or(0, |_| trigger.id), tgdeferrable: deferrable, tginitdeferred: deferred,
                    tgoldtable: trigger.transitions[0].as_ref(), tgnewtable: trigger.transitions[1].as_ref(),
                    tgenabled: trigger.enabled.to_string(), tgnargs: trigger.arguments.len(),
                    tgattr: Vec::from_iter(trigger.columns.iter().map(|at| at + 1)),
                    tgqual: describe::tree(context, |it| it.when(table, trigger))];
                row.push(("tgargs", Value::Bytes(arguments)));
                row
            };
            context.catalog.triggers().map(of).chain(recheck_rows(&context.catalog)).collect()
        },
    },
    Table { name: "triggers", columns: "", rows: |context| event_rows(Describer::plain(context), false) },
    Table {
        name: "triggered_update_columns",
        columns: "",
        rows: |context| event_rows(Describer::plain(context), true),
    },
];

/// PostgreSQL checks a deferrable unique key by a trigger of its own.
fn recheck_rows(catalog: &Catalog) -> impl Iterator<Item = super::Row> {
    const AFTER_EACH_INSERT_OR_UPDATE: i32 = 21;
    const UNIQUE_KEY_RECHECK: catalog::Id = 1250;
    let indexes =
        catalog.tables.iter().flat_map(|table| table.indexes.iter().map(move |index| (table, index)));
    indexes.filter(|(_, index)| index.deferral.deferrable).map(|(table, index)| {
        row![oid: index.id, tgrelid: table.id, tgname: format!("Unique_ConstraintTrigger_{}", index.id), tgisinternal: true,
             tgfoid: UNIQUE_KEY_RECHECK, tgtype: AFTER_EACH_INSERT_OR_UPDATE, tgenabled: "O", tgconstrindid: index.id,
             tgdeferrable: true, tginitdeferred: index.deferral.deferred]
    })
}

/// One for each event of each trigger, or for each column of its UPDATE OF.
fn event_rows(describer: Describer, by_column: bool) -> Vec<super::Row> {
    let (context, mut rows) = (describer.context, Vec::new());
    for (table, trigger) in context.catalog.triggers() {
        for event in trigger.events.iter().filter(|event| **event != Event::Truncate) {
            let alike = table
                .triggers
                .iter()
                .filter(|other| other.moment == trigger.moment && other.events.contains(event));
            let own = row![trigger_catalog: context.connected_to(), trigger_schema: context.schema(table.schema), trigger_name: &trigger.name,
                event_manipulation: event.keyword(), event_object_catalog: context.connected_to(),
                event_object_schema: context.schema(table.schema), event_object_table: &table.name,
                action_order: alike.filter(|other| other.name <= trigger.name).count(), action_condition: describer.when(table, trigger),
                action_statement: describer.action(trigger), action_orientation: trigger.moment.level(), action_timing: trigger.timing(),
                action_reference_old_table: trigger.transitions[0].clone(), action_reference_new_table: trigger.transitions[1].clone()];
            let columns = trigger.columns.iter().filter(|_| by_column && *event == Event::Update);
            rows.extend(
                columns.map(|&at| [own.clone(), row![event_object_column: &table.columns[at].name]].concat()),
            );
            rows.extend((!by_column).then_some(own));
        }
    }
    rows
}

pub fn dependencies(catalog: &Catalog, mut add: impl FnMut(Address, Address, &'static str)) {
    for (table, trigger) in catalog.triggers() {
        let own = ("pg_trigger", trigger.id, 0);
        add(own, ("pg_class", table.id, 0), "a");
        let objects =
            trigger.condition_objects.iter().chain([&trigger.function]).filter_map(|&id| catalog.object(id));
        objects.for_each(|object| add(own, address(object), "n"));
        let columns = (0..table.columns.len()).filter(|&at| trigger.names_column(at));
        columns.for_each(|at| add(own, ("pg_class", table.id, at + 1), "n"));
    }
}

pub const BUILTINS: &[Builtin] = &[
    define("pg_get_triggerdef", &[Oid, Bool], Text, |context, arguments| {
        let describer = Describer { context, pretty: arguments.get(1).is_some_and(Value::bool) };
        let found = context.catalog.triggers().find(|(_, trigger)| trigger.id == id(arguments));
        Ok(found.and_then(|(table, trigger)| describer.trigger(table, trigger)).datum())
    })
    .optional(1),
    define("pg_notify", &[Text, Text], values::Type::Void, |context, arguments| {
        let [channel, payload] =
            [0, 1].map(|at| if arguments[at].is_null() { "" } else { arguments[at].text() });
        context.notify(channel, payload).map(|()| "".into())
    })
    .takes_nulls()
    .has_effects(),
    define("bucketbound_transition", &[Int4], Text, |context, arguments| {
        context.shelve_transition(arguments[0].int() as usize).map(Value::from)
    }),
    define("pg_trigger_depth", &[], Int4, |context, _| {
        Ok(context.running.as_ref().map_or(0, |it| it.trigger_depth).into())
    }),
];

impl Describer<'_> {
    fn when(self, table: &catalog::Table, trigger: &Trigger) -> Option<String> {
        let text = trigger.condition.as_ref()?;
        Some(
            spell::trigger_condition(self.style(), table, text)
                .unwrap_or_else(|| self.as_written(text, &self.rows_of(table, &["old", "new"]))),
        )
    }

    fn action(self, trigger: &Trigger) -> Option<String> {
        let function = self.context.catalog.object(trigger.function)?;
        let arguments =
            Vec::from_iter(trigger.arguments.iter().map(|it| format!("'{}'", it.replace('\'', "''"))));
        Some(format!(
            "EXECUTE FUNCTION {}({})",
            self.context.object_name(function, &function.name),
            arguments.join(", ")
        ))
    }

    fn trigger(self, table: &catalog::Table, trigger: &Trigger) -> Option<String> {
        let columns = Vec::from_iter(table.names(&trigger.columns).into_iter().map(quote)).join(", ");
        let events = trigger.events.iter().map(|&event| match event {
            Event::Update if !columns.is_empty() => format!("UPDATE OF {columns}"),
            _ => event.keyword().into(),
        });
        let mut options = match trigger.constraint {
            Some(Deferral { deferred: true, .. }) => "DEFERRABLE INITIALLY DEFERRED ",
            Some(Deferral { deferrable: true, .. }) => "DEFERRABLE INITIALLY IMMEDIATE ",
            Some(_) => "NOT DEFERRABLE INITIALLY IMMEDIATE ",
            None if trigger.has_transitions() => "REFERENCING ",
            None => "",
        }
        .to_owned();
        for (age, name) in ["OLD", "NEW"].iter().zip(&trigger.transitions) {
            options.extend(name.as_ref().map(|name| format!("{age} TABLE AS {} ", quote(name))));
        }
        Some(format!(
            "CREATE {}TRIGGER {} {} {} ON {} {options}FOR EACH {} {}{}",
            trigger.constraint.map_or("", |_| "CONSTRAINT "),
            quote(&trigger.name),
            trigger.timing(),
            Vec::from_iter(events).join(" OR "),
            if self.pretty {
                self.context.visible_name(self.context.catalog.find_id(table.id)?)
            } else {
                self.context.qualified_name(table.schema, &table.name)
            },
            trigger.moment.level(),
            self.when(table, trigger).map(|it| format!("WHEN ({it}) ")).unwrap_or_default(),
            self.action(trigger)?
        ))
    }
}
