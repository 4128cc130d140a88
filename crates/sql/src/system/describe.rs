//! Definitions written back as SQL, for `pg_get_indexdef` and its kin. Expressions come back as the
//! client wrote them, not in PostgreSQL's spelling.

use values::quote_identifier as quote;

use crate::catalog::{Action, Catalog, Column, Fill, ForeignKey, Id, Index, IndexKind, Key, Table, Term};

fn list(table: &Table, columns: &[usize]) -> String {
    table.names(columns).into_iter().map(quote).collect::<Vec<_>>().join(", ")
}

pub fn default(catalog: &Catalog, column: &Column) -> Option<String> {
    match &column.fill {
        Fill::Null | Fill::Identity { .. } => None,
        Fill::Default(text) => Some(text.clone()),
        Fill::Generated(expression) => Some(expression.text.clone()),
        Fill::Serial(sequence) => {
            Some(format!("nextval('{}'::regclass)", quote(catalog.find_id(*sequence)?.name())))
        }
    }
}

pub fn key(table: &Table, key: &Key) -> String {
    match &key.term {
        Term::Column(position) => quote(&table.columns[*position].name),
        Term::Expression(call) if call.text.ends_with(')') => call.text.clone(),
        Term::Expression(expression) => format!("({})", expression.text),
    }
}

/// `schema` qualifies the table's name, as it does unless the client asks for the pretty form.
pub fn index(schema: Option<&str>, table: &Table, index: &Index) -> String {
    let keys: Vec<_> =
        index.keys.iter().map(|own| key(table, own) + if own.descending { " DESC" } else { "" }).collect();
    format!(
        "CREATE {}INDEX {} ON {}{} USING btree ({}){}",
        if index.is_unique() { "UNIQUE " } else { "" },
        quote(&index.name),
        schema.map(|schema| quote(schema) + ".").unwrap_or_default(),
        quote(&table.name),
        keys.join(", "),
        index.predicate.as_ref().map(|predicate| format!(" WHERE {}", predicate.text)).unwrap_or_default(),
    )
}

fn foreign_key(catalog: &Catalog, table: &Table, key: &ForeignKey) -> String {
    let parent = catalog.table(key.parent);
    let (own, theirs) = (list(table, &key.columns), list(parent, &key.parent_columns));
    let mut text = format!("FOREIGN KEY ({own}) REFERENCES {}({theirs})", quote(&parent.name));
    for (event, does) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
        if does != Action::Nothing {
            text += &format!(" ON {event} {}", does.words());
        }
    }
    let flags = [
        (key.deferrable, " DEFERRABLE"),
        (key.deferred, " INITIALLY DEFERRED"),
        (!key.validated, " NOT VALID"),
    ];
    text.extend(flags.into_iter().filter_map(|(set, words)| set.then_some(words)));
    text
}

pub fn constraint(catalog: &Catalog, id: Id) -> Option<String> {
    catalog.tables.iter().find_map(|table| {
        if let Some(index) = table.indexes.iter().find(|index| index.id == id && index.is_constraint()) {
            let kind = if index.kind == IndexKind::PrimaryKey { "PRIMARY KEY" } else { "UNIQUE" };
            return Some(format!("{kind} ({})", list(table, &index.columns()?)));
        }
        if let Some(check) = table.checks.iter().find(|check| check.id == id) {
            return Some(format!(
                "CHECK ({}){}",
                check.condition.text,
                if check.validated { "" } else { " NOT VALID" }
            ));
        }
        table.foreign_keys.iter().find(|key| key.id == id).map(|key| foreign_key(catalog, table, key))
    })
}

/// What the columns of an index are called, which also goes into the name that is made up for it.
pub fn index_column_names(table: &Table, index: &Index) -> Vec<String> {
    let of_key = |key: &Key| match &key.term {
        Term::Column(position) => table.columns[*position].name.clone(),
        Term::Expression(expression) => crate::syntax::expression(&expression.text).map_or_else(
            |_| "expr".into(),
            |expr| crate::bind::column_name(&expr).replace("?column?", "expr"),
        ),
    };
    let mut names = Vec::new();
    for name in index.keys.iter().map(of_key).chain(table.names(&index.include).into_iter().map(String::from))
    {
        let mut candidates = [name.clone()].into_iter().chain((1..).map(|number| format!("{name}{number}")));
        names.extend(candidates.find(|candidate| !names.contains(candidate)));
    }
    names
}
