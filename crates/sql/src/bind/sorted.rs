//! A sorted subquery keeps its order in a join.
//!
//! SQL does not promise that, but PostgreSQL mostly gives it, and programs page and number rows by it. SQLite drops such
//! an ORDER BY, and may read the subquery in an inner loop, through an index of its own making.

use values::{Result, Type};

use super::{
    Binder, SQL_BYTES_PER_STEP, Typed,
    joins::{Entry, Lookup, alias, aliases, is_of, replace_whole},
    order::SortKey,
    volatile::{FENCE, mentioning},
};

/// Takes the place of an entry that has moved, so that the joins around it stay as they are.
const ONE_ROW: &str = "(SELECT 1)";
/// No column is stored under a name with two spaces.
const NUMBER: &str = "\"number of row\"";

impl Binder<'_> {
    /// Rewrites the FROM and the WHERE at hand, and says whether any entry is sorted. The first such entry becomes the
    /// outermost loop if it can. Of any other, the rows that match one outer row keep their order.
    ///
    /// `will_join` says that something else, such as a set-returning function, may yet be joined to them.
    pub(super) fn keep_orders(
        &mut self,
        from: &mut Vec<String>,
        filter: &mut String,
        will_join: bool,
    ) -> Result<bool> {
        let entries = &self.joins.entries;
        let sorted =
            Vec::from_iter((0..entries.len()).filter(|&at| self.sorted.contains(alias(&entries[at].sql))));
        if sorted.is_empty() || self.is_outline || (entries.len() == 1 && !will_join) {
            return Ok(!sorted.is_empty());
        }
        let (mut text, mut numbers) = (from.join(", "), Vec::new());
        for at in sorted {
            account::spend(text.len() / SQL_BYTES_PER_STEP)?;
            let entry = &self.joins.entries[at];
            let own = alias(&entry.sql);
            let rows = format!("* FROM {} WHERE {}{FENCE}", entry.sql, self.plain_filters(entry));
            let before = text.find(&entry.sql).map(|start| &text[..start]);
            let before = before.filter(|_| !entry.is_nullable && self.joins.outermost.is_none());
            let mut kept = format!("(SELECT {rows}) {own}");
            if before.is_some_and(|before| before.bytes().all(|byte| byte == b'(')) {
                text = text.replacen(&entry.sql, &format!("{kept} CROSS JOIN {ONE_ROW}"), 1);
                self.joins.outermost = Some(own.into());
            } else if before.is_some_and(can_be_overtaken) {
                text = format!("{kept} CROSS JOIN {}", replace_whole(&text, &entry.sql, ONE_ROW));
                self.joins.outermost = Some(own.into());
            } else {
                // SQLite's index sorts rows of one key by the other columns that are read, from the first on.
                kept = format!("(SELECT row_number() OVER () AS {NUMBER}, {rows}) {own}");
                text = replace_whole(&text, &entry.sql, &kept);
                numbers.push(Typed::new(format!("{own}.{NUMBER}"), Type::Int8));
            }
            self.joins.entries[at].sql = kept;
        }
        if !numbers.is_empty() {
            *filter += if filter.is_empty() { " WHERE " } else { " AND " };
            *filter += &mentioning(&numbers, "1");
        }
        *from = vec![text];
        Ok(true)
    }

    /// SQLite weighs the plans of a join as if all its rows were wanted. If an index gives only the start of the order, it
    /// would rather sort them all. So for a page, that index's table becomes the outermost loop, unless another could narrow it.
    pub(super) fn begin_with_order(&mut self, from: &mut Vec<String>, order: &[SortKey]) {
        let (joins, first) = (&self.joins, &order[0].value);
        let Some(entry) = self.entry_of(first).filter(|it| !it.is_nullable && self.begins_index(it, first))
        else {
            return;
        };
        let own = alias(&entry.sql);
        let follows = |it: &Entry| {
            it.sql == entry.sql
                || joins.filters_of(it).all(|sql| !is_of(sql, alias(&it.sql)))
                    && self.lookup(it, joins) == Lookup::Narrow
        };
        let text = from.join(", ");
        if order.iter().any(|key| !is_of(&key.value.sql, own))
            && !self.is_category_of(entry, first)
            && !self.volatility.is_volatile()
            && joins.conditions.iter().all(|it| {
                aliases(&it.sql).iter().all(|name| joins.entries.iter().any(|it| alias(&it.sql) == *name))
            })
            && joins.entries.iter().all(|it| it.table.is_some() && it.sql.starts_with('"') && follows(it))
            && text.matches(&entry.sql).count() == 1
            && text.find(&entry.sql).is_some_and(|start| can_be_overtaken(&text[..start]))
        {
            *from = vec![match text.starts_with(&entry.sql) {
                true => text.replacen(&entry.sql, &format!("{} CROSS JOIN {ONE_ROW}", entry.sql), 1),
                false => format!("{} CROSS JOIN {}", entry.sql, replace_whole(&text, &entry.sql, ONE_ROW)),
            }];
            self.joins.outermost = Some(own.into());
        }
    }
}

/// Whether an entry of FROM that follows this text means the same at the front.
fn can_be_overtaken(before: &str) -> bool {
    let (mut depth, mut outermost) = (0, String::new());
    for letter in before.chars() {
        match letter {
            '(' => depth += 1,
            ')' => depth -= 1,
            _ => outermost.extend((depth == 0).then_some(letter)),
        }
    }
    depth == 0 && !["CROSS JOIN", "RIGHT JOIN", "FULL JOIN"].iter().any(|join| outermost.contains(join))
}
