//! Definitions written back as SQL, for `pg_get_indexdef` and its kin. An expression that `spell` cannot
//! put in PostgreSQL's words comes back as the client wrote it.

use sqlparser::ast;
use syntax::walk::Walk;
use values::{Result, SqlError, quote_identifier as quote};

use super::spell::{self, Style};
use crate::{
    catalog::{
        Action, Column, Deferral, Expression, Fill, ForeignKey, Id, Index, IndexKind, Key, Relation,
        STORED_PATH, Table, Term, View,
    },
    define,
    sqlite::context::Context,
    syntax,
};

#[derive(Clone, Copy)]
pub struct Describer<'a> {
    pub context: &'a Context,
    pub pretty: bool,
}

fn list(table: &Table, columns: &[usize]) -> String {
    table.names(columns).into_iter().map(quote).collect::<Vec<_>>().join(", ")
}

/// What follows a sort key. NULLs sort as the largest values unless it says otherwise.
pub fn direction(descending: bool, nulls_first: bool) -> &'static str {
    match (descending, nulls_first) {
        (false, false) => "",
        (false, true) => " NULLS FIRST",
        (true, false) => " DESC NULLS LAST",
        (true, true) => " DESC",
    }
}

/// What stands for PostgreSQL's `pg_node_tree`, which only `pg_get_expr` can read: the plain form's
/// length, the plain form, and the pretty one.
pub fn tree(context: &Context, spell: impl Fn(Describer) -> Option<String>) -> Option<String> {
    let (plain, pretty) = (spell(Describer::plain(context))?, spell(Describer { context, pretty: true })?);
    Some(format!("{}:{plain}{pretty}", plain.len()))
}

pub fn read_tree(tree: &str, pretty: bool) -> Option<&str> {
    let (length, forms) = tree.split_once(':')?;
    forms.split_at_checked(length.parse().ok()?).map(|forms| if pretty { forms.1 } else { forms.0 })
}

impl<'a> Describer<'a> {
    pub fn plain(context: &'a Context) -> Self {
        Self { context, pretty: false }
    }

    pub(super) fn style(self) -> Style<'a> {
        Style { pretty: self.pretty, env: &self.context.env, names: Some(self.context) }
    }

    /// Has the strings that name relations name them for the client's search path.
    pub fn rename_for_client(self, tree: &mut impl Walk) {
        define::rename_objects(tree, &self.context.catalog, STORED_PATH, &|object, name| {
            self.context.object_name(object, name)
        });
        define::each_name(tree, |literal, name| {
            if let Some(relation) =
                syntax::name_in(name).ok().and_then(|name| self.context.catalog.find(&name, STORED_PATH))
            {
                *literal = ast::Value::SingleQuotedString(self.context.visible_name(relation));
            }
        });
    }

    /// A FROM that has the table's row under each of these names.
    pub(super) fn rows_of(self, table: &Table, names: &[&str]) -> String {
        let schema = self.context.catalog.schema_name(table.schema).map(String::from);
        let table = crate::catalog::Name { schema, name: table.name.clone() }.quoted();
        format!(
            "FROM {}",
            Vec::from_iter(names.iter().map(|name| format!("{table} AS {}", quote(name)))).join(", ")
        )
    }

    /// `from` has the columns that it may read.
    pub(super) fn as_written(self, text: &str, from: &str) -> String {
        let Ok(mut tree) = syntax::expression(text) else { return text.into() };
        if let Ok(mut query) = syntax::query(&format!("SELECT ({text}) {from}")) {
            spell::qualify_operators(self.style(), &mut query, &[]);
            if let Some([ast::SelectItem::UnnamedExpr(typed)]) =
                query.body.as_select().map(|it| &it.projection[..])
            {
                tree = typed.clone();
            }
        }
        self.rename_for_client(&mut tree);
        format!("({})", syntax::unparenthesized(&tree))
    }

    fn over_row(self, table: &Table, text: &str) -> String {
        self.as_written(text, &self.rows_of(table, &[&table.name]))
    }

    pub fn view(self, view: &View) -> Result<String> {
        match spell::view(self.context, self.pretty, view) {
            Some(text) => Ok(text),
            // Whoever empties the search path wants text that means the same anywhere, as pg_dump does, and has no
            // use for a refusal.
            None if self.context.search_path().is_empty() => spell::view_as_written(self, view),
            None => {
                let what = format_args!("spelling view \"{}\" as PostgreSQL does", view.name);
                Err(SqlError::unsupported(what, "The detail has its query as it was written.")
                    .with_detail(&view.query))
            }
        }
    }

    pub fn default(self, table: &Table, column: &Column) -> Option<String> {
        match &column.fill {
            Fill::Null | Fill::Identity { .. } => None,
            Fill::Default(text) | Fill::Generated(Expression { text, .. }) => Some(
                spell::fill(self.style(), table, column, text).unwrap_or_else(|| self.over_row(table, text)),
            ),
            Fill::Serial(sequence) => {
                let name = self.context.visible_name(self.context.catalog.find_id(*sequence)?);
                Some(format!("nextval('{}'::regclass)", name.replace('\'', "''")))
            }
        }
    }

    pub fn condition(self, table: &Table, condition: &Expression) -> String {
        spell::condition(self.style(), table, &condition.text)
            .unwrap_or_else(|| self.over_row(table, &condition.text))
    }

    /// A key's column or expression, and whether an index can list it without brackets.
    pub fn term(self, table: &Table, term: &Term) -> (String, bool) {
        match term {
            Term::Column(position) => (quote(&table.columns[*position].name), true),
            Term::Expression(Expression { text, .. }) => {
                spell::key(self.style(), table, text).unwrap_or_else(|| (self.over_row(table, text), false))
            }
        }
    }

    /// The keys without their options, and then the columns of INCLUDE.
    pub fn index_columns(self, table: &Table, index: &Index) -> Vec<String> {
        let key = |key: &Key| match self.term(table, &key.term) {
            (text, true) => text,
            (text, false) => format!("({text})"),
        };
        index.keys.iter().map(key).chain(table.names(&index.include).into_iter().map(quote)).collect()
    }

    /// An index from its method to its storage parameters.
    fn indexed(self, table: &Table, index: &Index) -> String {
        let with_options = |(mut text, key): (String, &Key)| {
            let inherited =
                if let Term::Column(at) = key.term { table.columns[at].collation.as_ref() } else { None };
            text.extend(
                key.collation
                    .iter()
                    .filter(|own| Some(*own) != inherited)
                    .map(|name| format!(" COLLATE {}", quote(name))),
            );
            let class = |name: &String| match self
                .context
                .catalog
                .extension("pg_trgm")
                .filter(|_| name.contains("trgm"))
            {
                Some(extension) => self.context.object_name(extension, name),
                None => name.clone(),
            };
            text.extend(key.operator_class.iter().map(|name| format!(" {}", class(name))));
            text += direction(key.descending, key.nulls_first);
            text + &key.operator.as_ref().map_or(String::new(), |operator| format!(" WITH {operator}"))
        };
        let keys: Vec<_> =
            self.index_columns(table, index).into_iter().zip(&index.keys).map(with_options).collect();
        let mut text = format!("USING {} ({})", index.method.name(), keys.join(", "));
        text += &included(table, index);
        text += if index.nulls_are_equal { " NULLS NOT DISTINCT" } else { "" };
        if !index.parameters.is_empty() {
            let spell = |(name, value): (&str, &str)| match quote(value) == value {
                true => format!("{name}={value}"),
                false => format!("{name}='{value}'"),
            };
            let parameters: Vec<_> =
                index.parameters.iter().filter_map(|both| both.split_once('=')).map(spell).collect();
            text += &format!(" WITH ({})", parameters.join(", "));
        }
        text
    }

    pub fn index(self, table: &Table, index: &Index) -> String {
        let on = match self.pretty {
            true => self.context.visible_name(Relation::Table(table)),
            false => self.context.qualified_name(table.schema, &table.name),
        };
        let on = if table.is_partitioned() { format!("ONLY {on}") } else { on };
        let mut plain = index.clone();
        plain.keys.iter_mut().for_each(|key| key.operator = None);
        let unique = if index.is_unique() { "UNIQUE " } else { "" };
        let mut text =
            format!("CREATE {unique}INDEX {} ON {on} {}", quote(&index.name), self.indexed(table, &plain));
        text.extend(
            index.predicate.iter().map(|predicate| format!(" WHERE {}", self.condition(table, predicate))),
        );
        text
    }

    fn foreign_key(self, table: &Table, key: &ForeignKey) -> String {
        let parent = self.context.catalog.table(key.parent);
        let (own, theirs) = (list(table, &key.columns), list(parent, &key.parent_columns));
        let mut text = format!(
            "FOREIGN KEY ({own}) REFERENCES {}({theirs})",
            self.context.visible_name(Relation::Table(parent))
        );
        text += if key.match_full { " MATCH FULL" } else { "" };
        for (event, does) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
            if does != Action::Nothing {
                text += &format!(" ON {event} {}", does.words());
            }
        }
        text + &flags(&[
            (key.deferrable, " DEFERRABLE"),
            (key.deferred, " INITIALLY DEFERRED"),
            (!key.validated, " NOT VALID"),
        ])
    }

    pub fn constraint(self, id: Id) -> Option<String> {
        self.context.catalog.tables.iter().find_map(|table| {
            if let Some(index) = table.indexes.iter().find(|index| index.id == id && index.is_constraint()) {
                let Deferral { deferrable, deferred } = index.deferral;
                let flags = flags(&[(deferrable, " DEFERRABLE"), (deferred, " INITIALLY DEFERRED")]);
                let kind = match index.kind {
                    IndexKind::Exclusion => {
                        let condition = |predicate| format!(" WHERE ({})", self.condition(table, predicate));
                        let condition = index.predicate.as_ref().map_or(String::new(), condition);
                        return Some(format!("EXCLUDE {}{condition}{flags}", self.indexed(table, index)));
                    }
                    IndexKind::PrimaryKey => "PRIMARY KEY",
                    _ if index.nulls_are_equal => "UNIQUE NULLS NOT DISTINCT",
                    _ => "UNIQUE",
                };
                return Some(format!(
                    "{kind} ({}){}{flags}",
                    list(table, &index.columns()?),
                    included(table, index)
                ));
            }
            if let Some(check) = table.checks.iter().find(|check| check.id == id) {
                let flags = flags(&[(check.no_inherit, " NO INHERIT"), (!check.validated, " NOT VALID")]);
                return Some(format!("CHECK ({}){flags}", self.condition(table, &check.condition)));
            }
            table.foreign_keys.iter().find(|key| key.id == id).map(|key| self.foreign_key(table, key))
        })
    }
}

fn included(table: &Table, index: &Index) -> String {
    if index.include.is_empty() {
        String::new()
    } else {
        format!(" INCLUDE ({})", list(table, &index.include))
    }
}

pub fn flags(flags: &[(bool, &str)]) -> String {
    flags.iter().filter_map(|&(is_set, words)| is_set.then_some(words)).collect()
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
