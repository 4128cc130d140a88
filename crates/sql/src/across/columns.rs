//! Which of a table's columns a statement may read.

use sqlparser::ast::{DataType, Expr, Statement};
use syntax::{
    named,
    walk::{Met, Walk},
};
use values::{Result, SqlError};

use super::{
    filters::Reading,
    header::{Attribute, Header},
};
use crate::catalog::SYSTEM_COLUMNS;

/// One place that names a column or a whole row.
struct Use {
    qualifier: Option<String>,
    /// `None` for a `*`.
    name: Option<String>,
    is_cast_to_text: bool,
}

/// All those of a statement, whichever tables they may be about.
pub struct Uses(Vec<Use>);

impl Uses {
    pub fn of(statement: &Statement) -> Self {
        let (mut uses, mut cast) = (Vec::new(), Vec::new());
        statement.has(|part| {
            if let Met::Expr(Expr::Cast { expr, data_type: DataType::Text, .. }) = part {
                cast.push(std::ptr::from_ref(&**expr));
            }
            false
        });
        cast.sort_unstable();
        named::all_references(statement, &mut |it| {
            let mut parts = it.path.iter().rev().map(syntax::name);
            let name = if it.is_starred { None } else { parts.next() };
            let is_cast_to_text =
                it.expr.is_some_and(|it| cast.binary_search(&std::ptr::from_ref(it)).is_ok());
            uses.push(Use { qualifier: parts.next(), name, is_cast_to_text });
        });
        Self(uses)
    }

    pub fn columns(&self, header: &Header, reading: &Reading) -> Result<Vec<Attribute>> {
        account::spend(self.0.len() * (1 + header.columns.len() / 8))?;
        let alias = &reading.alias;
        let own = Vec::from_iter(self.0.iter().filter(|it| it.qualifier.is_none() || it.qualifier == *alias));
        let mut strangers =
            own.iter().filter_map(|it| it.name.as_ref()).filter(|it| header.column(it).is_none());
        // Without an alias its columns have other names too, so any may be meant.
        let reads_all = reading.is_whole
            || alias.is_none()
            || own.iter().any(|it| it.name.is_none())
            || strangers.clone().any(|name| Some(name) == alias.as_ref());
        if let Some(system) = strangers.find(|name| SYSTEM_COLUMNS.contains(&name.as_str())) {
            let what = format!("the system column {system} beside another database's table");
            return Err(SqlError::unsupported(what, "Use the primary key."));
        }
        let mut read = Vec::new();
        for column in &header.columns {
            let mut uses = own.iter().filter(|it| it.name.as_ref() == Some(&column.name)).peekable();
            let is_read_as_it_is = reads_all || reading.merged.contains(&column.name);
            if !is_read_as_it_is && uses.peek().is_none() {
                continue;
            } else if column.oid.is_none() && (is_read_as_it_is || !uses.all(|it| it.is_cast_to_text)) {
                return Err(SqlError::unsupported(
                    format_args!("the column \"{}\", whose type only its own database knows,", column.name),
                    "Name the columns that you need, and write ::text after this one.",
                ));
            }
            read.push(column.clone());
        }
        Ok(read)
    }
}
