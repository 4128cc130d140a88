//! The catalogs' tables, and those of their functions that are more than a call of a builtin.

use values::{Category, Coercion, Result, SqlError, Type, Volatility};

use super::{Binder, Field, Typed, string};
use crate::{
    sqlite::{layout::SEQUENCES, names},
    syntax::refuse,
    system::{Alias, HIDDEN_SESSIONS, SystemColumn, SystemTable},
};

const PG_CLASS: catalog::Id = 1259;

/// Each function that asks about a right, the kind of object that it takes, and how that is named.
const PRIVILEGES: [(&str, &str, Option<Alias>); 9] = [
    ("has_table_privilege", "table", Some(Alias::Class)),
    ("has_any_column_privilege", "column", Some(Alias::Class)),
    ("has_column_privilege", "column", Some(Alias::Class)),
    ("has_sequence_privilege", "sequence", Some(Alias::Class)),
    ("has_schema_privilege", "schema", Some(Alias::Namespace)),
    ("has_function_privilege", "function", Some(Alias::Procedure)),
    ("has_type_privilege", "type", Some(Alias::Type)),
    ("pg_has_role", "role", Some(Alias::Role)),
    ("has_database_privilege", "database", None),
];

/// Each function that measures a relation, and whether it counts its own pages and its indexes'.
const SIZES: [(&str, bool, bool); 4] = [
    ("pg_relation_size", true, false),
    ("pg_table_size", true, false),
    ("pg_indexes_size", false, true),
    ("pg_total_relation_size", true, true),
];

/// Whether it is one of this file's functions that take an oid.
pub fn calls_by_oid(name: &str) -> bool {
    PRIVILEGES.iter().any(|it| it.0 == name)
        || SIZES.iter().any(|it| it.0 == name)
        || name == "pg_sequence_last_value"
}

pub fn fields(columns: &[SystemColumn]) -> Vec<Field> {
    let field = |&SystemColumn { name, ty, typmod, alias, .. }: &SystemColumn| {
        Field::new(name, Typed { typmod, alias, ..Typed::new(String::new(), ty) })
    };
    columns.iter().map(field).collect()
}

/// What a query of one sequence's counter selects for `last_value` and `is_called`, and the rest of that query.
pub fn counter(sequence: &str) -> ([String; 2], String) {
    const ROW: &str = "own.id, own.last, own.called, own.life, own.made_in, ceiling.last, ceiling.made_in";
    let columns =
        ["pg_last_value", "pg_is_called"].map(|name| format!("{}('{name}', {ROW})", names::BUILTIN));
    let tables = format!("{SEQUENCES} own LEFT JOIN {SEQUENCES} ceiling ON ceiling.id = -own.id");
    (columns, format!(" FROM {tables} WHERE own.id = {sequence}"))
}

impl Binder<'_> {
    /// A few columns hold a relation's oid, and are worked out from it only if they are read.
    pub(super) fn compute_columns(&mut self, table: &SystemTable, fields: &mut [Field]) -> Result<()> {
        for Field { name, value, .. } in fields {
            let computed = match (table.name, &**name) {
                ("pg_views" | "pg_matviews", "definition") | ("views", "view_definition") => {
                    self.builtin("pg_get_viewdef", vec![value.clone()])?
                }
                ("pg_sequences", "last_value") => self.last_value(value),
                _ => continue,
            };
            *value = Typed { ty: value.ty, ..computed };
        }
        Ok(())
    }

    fn last_value(&mut self, sequence: &Typed) -> Typed {
        let ([last, called], rest) = counter(&sequence.sql);
        self.stable(format!("(SELECT {last}{rest} AND {called})"), Type::Int8)
    }

    fn stable(&mut self, sql: String, ty: Type) -> Typed {
        self.note(Volatility::Stable);
        Typed { volatility: Volatility::Stable, ..Typed::new(sql, ty) }
    }

    /// `None` if it is no function of this file's.
    pub(super) fn system_call(&mut self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        Ok(Some(match (name, arguments) {
            _ if let Some((_, kind, alias)) = PRIVILEGES.iter().find(|(own, ..)| *own == name) => {
                self.privilege(name, kind, *alias, arguments)?
            }
            (_, [relation]) if let Some(&(_, own, indexes)) = SIZES.iter().find(|(own, ..)| *own == name) => {
                let which = [own, indexes].map(|counts| Typed::constant(counts.into(), Type::Bool));
                let trees = self.builtin("pg_stored_as", [&[relation.clone()][..], &which].concat())?.sql;
                // Every index takes room, so a root that is a leaf counts for the rows and for the key.
                let times = "iif(tree.key = 'all', 1, (tree.key <> 'key' AND pagetype <> 'internal') \
                             + (tree.key <> 'rows' AND (pagetype = 'internal' OR stat.path = '/')))";
                // SQLite finds its own tables under any schema, and a client's namesake only under `main`.
                let size = format!(
                    "(SELECT coalesce(sum(pgsize * {times}), 0) FROM json_each({trees}) tree \
                     CROSS JOIN temp.dbstat stat ON stat.name = tree.value)"
                );
                self.stable(format!("iif({trees} IS NULL, NULL, {size})"), Type::Int8)
            }
            ("pg_database_size", [database]) => {
                let own = self.own_database(database)?.sql;
                // These are in the file's header.
                let size = format!(
                    "SELECT (page_count - freelist_count - {}()) * {} FROM temp.pragma_page_count(), temp.pragma_freelist_count()",
                    names::SPARE_PAGES,
                    pages::PAGE_SIZE
                );
                self.stable(format!("iif({own} IS NULL, NULL, ({size}))"), Type::Int8)
            }
            ("pg_sequence_last_value", [sequence]) => {
                let sequence = self.cast_to_alias(sequence.clone(), Alias::Class)?;
                let id = self.builtin("pg_readable_sequence", vec![sequence])?;
                self.last_value(&id)
            }
            // The number is a width to wrap at, which asks for the pretty form.
            ("pg_get_viewdef", [view, width]) if width.ty.is_integer() => {
                self.builtin(name, vec![view.clone(), Typed::constant(true.into(), Type::Bool)])?
            }
            ("pg_create_logical_replication_slot" | "pg_replication_slot_advance", _) => {
                self.builtin(&format!("{name}_row"), arguments.to_vec())?
            }
            ("_pg_expandarray", [array]) => self.expanded(array)?,
            // A vector counts from 0.
            ("array_lower" | "array_upper" | "array_position", [vector, _])
                if vector.alias.is_some_and(Alias::counts_from_zero) =>
            {
                let from_one = self.function(name, arguments.to_vec())?;
                self.counted_from_zero(from_one)?
            }
            _ => return Ok(None),
        }))
    }

    pub(super) fn counted_from_zero(&mut self, from_one: Typed) -> Result<Typed> {
        self.operator(from_one, "-", Typed::constant(1.into(), Type::Int4))
    }

    /// To an array of `regclass` or its kin.
    pub(super) fn cast_to_aliases(&mut self, value: Typed, alias: Alias) -> Result<Typed> {
        let is_from_zero = value.alias.is_some_and(Alias::counts_from_zero);
        let oids = match value.ty.element().unwrap_or(value.ty).category() {
            Category::String | Category::Unknown => {
                let names = self.coerce(value, Type::Array(&Type::Text), Coercion::Explicit)?;
                self.builtin("pg_read_each", vec![Typed::constant(alias.input().into(), Type::Text), names])?
            }
            _ => self.coerce(Typed { alias: None, ..value }, Type::Array(&Type::Oid), Coercion::Explicit)?,
        };
        Ok(Typed { alias: Some(if is_from_zero { alias.counted_from_zero() } else { alias }), ..oids })
    }

    /// From an array of `regclass` or its kin, to an array of their names.
    pub(super) fn names_of(&mut self, oids: Typed, alias: Alias) -> Result<Typed> {
        self.builtin("pg_write_each", vec![Typed::constant(alias.output(oids.ty).into(), Type::Text), oids])
    }

    fn own_database(&mut self, database: &Typed) -> Result<Typed> {
        let name = self.coerce(database.clone(), Type::Text, Coercion::Explicit)?;
        self.builtin("pg_own_database", vec![name])
    }

    /// The role comes first, and may be left out.
    fn privilege(
        &mut self,
        name: &str,
        kind: &str,
        alias: Option<Alias>,
        arguments: &[Typed],
    ) -> Result<Typed> {
        let mut arguments = arguments.to_vec();
        let is_of_column = name == "has_column_privilege" && arguments.len() > 2;
        let column = is_of_column.then(|| arguments.remove(arguments.len() - 2));
        if arguments.len() == 2 {
            arguments.insert(0, self.builtin("current_user", Vec::new())?);
        }
        let Ok([role, mut object, rights]) = <[Typed; 3]>::try_from(arguments) else {
            return refuse(format_args!("{name} with these arguments"));
        };
        let role = self.coerce(Typed { alias: None, ..role }, Type::Text, Coercion::Explicit)?;
        if kind == "role" {
            let group = self.coerce(Typed { alias: None, ..object }, Type::Text, Coercion::Explicit)?;
            return self.builtin("pg_is_member", vec![role, group, rights]);
        }
        // It is named as it is, and not as SQL would write it.
        if kind == "schema" && !matches!(object.ty, Type::Oid | Type::Int4 | Type::Int8) {
            object = self.function("quote_ident", vec![object])?;
        }
        let object = match alias {
            Some(alias) => self.cast_to_alias(object, alias)?,
            None => self.own_database(&object)?,
        };
        let mut all = vec![Typed::constant(kind.into(), Type::Text), role, object.clone(), rights];
        all.extend(match column {
            Some(name) if !name.ty.is_integer() => {
                Some(self.builtin("pg_attnum", vec![Typed { alias: None, ..object }, name])?)
            }
            number => number,
        });
        self.builtin("pg_has_privilege", all)
    }

    /// In a select list, an array's elements beside their numbers.
    fn expanded(&mut self, array: &Typed) -> Result<Typed> {
        let array = Typed { alias: None, ..array.clone() };
        let element = self.generator_in_outputs("unnest", vec![array.clone()])?;
        let number = self.generator_in_outputs(
            "generate_subscripts",
            vec![array, Typed::constant(1.into(), Type::Int4)],
        )?;
        let source = self.scope().generators.as_ref().expect("they were just added");
        let handle = format!("{}.value", source.0);
        let cell = |at: usize| format!("{}({handle}, {at})", names::CELL);
        match (0..source.1.len()).find(|&at| element.sql == cell(at) && number.sql == cell(at + 1)) {
            Some(at) => Ok(Typed {
                alias: Some(Alias::Expanded { at, element: element.ty }),
                ..Typed::new(handle, Type::Void)
            }),
            None => refuse("_pg_expandarray beside unnest of the same array"),
        }
    }

    /// A field of a row that `_pg_expandarray` gave.
    pub(super) fn expanded_field(&mut self, row: &Typed, field: &str) -> Result<Typed> {
        let (at, ty) = match (row.alias, field) {
            _ if let Type::Composite(_) | Type::Record = row.ty => return self.field_of(row, field),
            (Some(Alias::Expanded { at, element }), "x") => (at, element),
            (Some(Alias::Expanded { at, element: _ }), "n") => (at + 1, Type::Int4),
            _ => return refuse("selecting a field"),
        };
        Ok(Typed::new(format!("{}({}, {at})", names::CELL, row.sql), ty))
    }

    /// Any other text may be another role's, and must not see the sessions that the statement has brought.
    pub(super) fn is_clients_text(&self) -> bool {
        self.stored.is_none() && self.variables.is_none()
    }

    /// The handles of a system table's rows. A refusal waits until they are read, so that a view can still be defined.
    pub(super) fn system_handles(&mut self, table: &SystemTable) -> Result<String> {
        if matches!(table.name, "pg_stat_activity" | "pg_locks") && !self.is_clients_text() {
            return Ok(self.builtin(HIDDEN_SESSIONS, Vec::new())?.sql);
        }
        let prefix = if self.is_stored_text() { crate::system::IN_STORED_TEXT } else { "" };
        Ok(format!("{}({})", names::SYSTEM, string(&format!("{prefix}{}", table.name))))
    }

    /// The query that fills a new table is bound as a definition, but is its client's.
    pub(super) fn is_stored_text(&self) -> bool {
        self.stored.is_some() && !(self.is_filling && self.texts_apart == 0)
    }
}

fn system_column(field: &Field) -> Option<&'static SystemColumn> {
    let (oid, number) = field.source?;
    let mut tables = [false, true].into_iter().flat_map(crate::system::all_of_kind);
    tables.find(|table| table.oid == oid)?.columns.get(usize::try_from(number - 1).ok()?)
}

/// Whether a condition on this column of a view could pick out a schema, by its name or by the oid of something in it.
pub fn may_tell_schema(field: &Field) -> bool {
    let column = system_column(field);
    let is_other_name = |name: &str| {
        !crate::scan::is_column_of_schemas(name)
            && (field.value.ty == Type::Name || name.starts_with("is_") || name.ends_with("_type"))
    };
    !column.is_some_and(|it| matches!(it.ty, Type::Bool | Type::Int2 | Type::Char) || is_other_name(it.name))
}

/// For a column that is read by its name. Tools read `relfilenode` to learn whether a table has been rewritten.
pub fn check_is_known(field: &Field) -> Result<()> {
    if field.source.is_some_and(|(table, _)| table == PG_CLASS)
        && system_column(field).is_some_and(|it| it.name == "relfilenode")
    {
        return Err(SqlError::unsupported(
            "pg_class.relfilenode",
            "A relation has no file of its own. Use its oid.",
        ));
    }
    Ok(())
}
