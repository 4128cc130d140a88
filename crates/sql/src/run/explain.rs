//! EXPLAIN: SQLite's account of how it will run each query of a plan, in the client's names and PostgreSQL's words.
//! There are no costs in it, since there are no statistics.

use serde_json::{Map, Value as Json};
use values::{Result, Type, Value};

use super::{Output, Runner, Tallies, tally};
use crate::{
    Answer, Command, Statement,
    catalog::{Catalog, Relation, Table},
    plan::{Explained, NewRows, Plan, Sql, Step, Work, WriteKind},
    plan_format::PlanFormat,
    schema::Schema,
    sqlite::{Connection, failure, layout},
};

pub fn explain(
    runner: Runner,
    schema: &Schema,
    plan: &Plan,
    explained: &Explained,
    statement: &Statement,
) -> Result<Answer> {
    let Work::Steps(members, last) = &explained.plan.work else {
        unreachable!("only queries and writes are explained")
    };
    let mut explainer = Explainer {
        runner,
        catalog: &schema.catalog,
        explained,
        lines: Vec::new(),
        tallies: Tallies::default(),
    };
    explainer.step(last, 0)?;
    for member in members {
        explainer.lines.push((1, "CTE, run beforehand".into()));
        explainer.step(&member.step, 2)?;
    }
    let mut nodes = explainer.lines;
    if explained.runs {
        // The client's formats are for the lines.
        let statement = Statement {
            result_formats: crate::Formats::All(crate::Format::Text),
            piece: crate::Piece::Last,
            ..statement.clone()
        };
        let carried = &mut Default::default();
        runner.connection.context().tallies = explainer.tallies;
        let answer = super::steps(runner, schema, &explained.plan, members, last, &statement, carried);
        let tallies = std::mem::take(&mut runner.connection.context().tallies);
        nodes.iter_mut().for_each(|(_, node)| node.rows = node.tally.map(|at| tallies.rows[at]));
        nodes[0].1.rows = Some(answer?.count);
    }
    let lines = match explained.format {
        PlanFormat::Text => as_text(&nodes),
        format => vec![format.document(as_tree(&mut &nodes[..]))],
    };
    let mut rows = Vec::new();
    for line in &lines {
        Output::Client(&[Type::Text], &statement.result_formats, &mut rows)
            .push(runner.connection, &[Value::from(&**line)])?;
    }
    Ok(Answer {
        columns: plan.columns.clone(),
        rows: rows.into(),
        ..Answer::counted(Command::Explain, lines.len() as u64)
    })
}

/// Prepares a query that [is analyzed](Sql::is_analyzed).
#[cold]
pub fn counting<'a>(connection: &'a Connection, sql: &Sql) -> Result<pages::Prepared<'a>> {
    let text = connection.context().tallies.counting.get(&*sql.text).cloned();
    connection.prepared(text.as_ref().unwrap_or(&sql.text))
}

/// A line of the plan, and the same as the members of an object.
#[derive(Default, PartialEq)]
pub(super) struct Node {
    pub text: String,
    pub members: Map<String, Json>,
    /// The alias of the source that it scans.
    pub source: Option<String>,
    pub role: Role,
    pub tally: Option<usize>,
    pub rows: Option<u64>,
}

/// What a line does for its SELECT.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Role {
    Scan,
    Grouping,
    Unique,
    Order,
    #[default]
    Other,
}

impl Role {
    fn of(detail: &str) -> Self {
        match detail.strip_prefix("USE TEMP B-TREE FOR ") {
            Some("GROUP BY") => Self::Grouping,
            Some("DISTINCT") => Self::Unique,
            Some(keys) if keys.ends_with("ORDER BY") => Self::Order,
            _ if ["SCAN ", "SEARCH ", "MULTI-INDEX"].iter().any(|it| detail.starts_with(it)) => Self::Scan,
            _ => Self::Other,
        }
    }
}

/// The plan of one query. Each line has its depth.
pub(super) struct Listing {
    pub lines: Vec<(usize, Node)>,
    pub markers: Vec<Marker>,
}

/// Where SQLite has listed a source that is there only to count rows.
#[derive(Clone, Copy)]
pub(super) struct Marker {
    pub tally: usize,
    pub is_of_join: bool,
    pub before: usize,
    pub depth: usize,
}

impl Node {
    fn new(text: &str, kind: &str) -> Self {
        Self { text: text.into(), ..Self::default() }.with("Node Type", Some(kind))
    }

    fn with(mut self, name: &str, value: Option<&str>) -> Self {
        self.members.extend(value.map(|value| (name.into(), value.into())));
        self
    }
}

impl From<&str> for Node {
    fn from(text: &str) -> Self {
        Self::new(text, text.split(',').next().unwrap_or(text))
    }
}

fn as_text(nodes: &[(usize, Node)]) -> Vec<String> {
    let line = |(depth, Node { text, rows, .. }): &(usize, Node)| {
        let rows = rows.map(|rows| format!(" (actual rows={rows})")).unwrap_or_default();
        match depth {
            0 => format!("{text}{rows}"),
            _ => format!("{}->  {text}{rows}", " ".repeat(6 * depth - 4)),
        }
    };
    nodes.iter().map(line).collect()
}

/// Takes the first node, and all below it.
fn as_tree(rest: &mut &[(usize, Node)]) -> Json {
    let Some((depth, node)) = rest.split_off_first() else { return Json::Null };
    let below = std::iter::from_fn(|| (rest.first()?.0 > *depth).then(|| as_tree(rest)));
    let (below, mut members) = (Vec::from_iter(below), node.members.clone());
    members.extend(node.rows.map(|rows| ("Actual Rows".into(), rows.into())));
    members.extend((!below.is_empty()).then(|| ("Plans".into(), below.into())));
    members.into()
}

pub(super) struct Explainer<'a> {
    pub runner: Runner<'a>,
    pub catalog: &'a Catalog,
    pub explained: &'a Explained,
    lines: Vec<(usize, Node)>,
    pub tallies: Tallies,
}

/// How SQLite's lines begin, other than those about a scan, and what we say instead.
const WORDS: [(&str, &str); 14] = [
    ("USE TEMP B-TREE FOR GROUP BY", "Sort, to group"),
    ("USE TEMP B-TREE FOR DISTINCT", "Unique"),
    ("USE TEMP B-TREE", "Sort"),
    ("CORRELATED", "SubPlan, run for each row"),
    ("SCALAR SUBQUERY", "InitPlan"),
    ("LIST SUBQUERY", "InitPlan"),
    ("MATERIALIZE", "Materialize"),
    ("CO-ROUTINE", "Subquery"),
    ("COMPOUND", "Append"),
    ("LEFT-MOST", "Subquery"),
    ("MULTI-INDEX OR", "BitmapOr"),
    ("SCAN CONSTANT ROW", "Result"),
    ("SETUP", "Non-recursive term"),
    ("RECURSIVE STEP", "Recursive term"),
];

impl Explainer<'_> {
    fn step(&mut self, step: &Step, depth: usize) -> Result<()> {
        let (title, query) = match step {
            Step::Query(sql) => ("Select".into(), Some(sql)),
            Step::Late(late) => ("Select".into(), late.rows.as_ref().map(|rows| &rows.query)),
            Step::Call(..) => ("Function Scan".into(), None),
            Step::Write(write) => {
                let (verb, query) = match &write.kind {
                    WriteKind::Insert(NewRows::Query(sql, ..), _) => ("Insert", Some(sql)),
                    WriteKind::Insert(..) => ("Insert", None),
                    WriteKind::Update(sql, ..) => ("Update", Some(sql)),
                    WriteKind::Delete(sql, ..) => ("Delete", Some(sql)),
                    WriteKind::Merge(sql, ..) => ("Merge", Some(sql)),
                };
                let name = &*self.catalog.table(write.table.id).name;
                let node = Node::new(&format!("{verb} on {}", values::quote_identifier(name)), "ModifyTable");
                (node.with("Operation", Some(verb)).with("Relation Name", Some(name)), query)
            }
        };
        self.lines.push((depth, title));
        query.map_or(Ok(()), |query| self.query(query, depth + 1))
    }

    fn query(&mut self, sql: &Sql, depth: usize) -> Result<()> {
        let lines = match sql.is_analyzed {
            true => super::analyze::analyze(self, sql, depth)?,
            false => self.listing(sql, &sql.text, depth)?.lines,
        };
        self.lines.extend(lines);
        Ok(())
    }

    pub fn listing(&self, sql: &Sql, text: &str, depth: usize) -> Result<Listing> {
        let explain = || self.runner.connection.sqlite().prepare(&format!("EXPLAIN QUERY PLAN {text}"));
        let mut statement = pages::heap::may_refuse(true, explain).map_err(failure)?;
        for (at, &slot) in sql.slots.iter().enumerate() {
            statement
                .raw_bind_parameter(at + 1, self.runner.slot(slot, Default::default()))
                .map_err(failure)?;
        }
        // Each with the depth of the lines below it.
        let (mut rows, mut ancestors) = (statement.raw_query(), Vec::<(i64, usize)>::new());
        let (mut lines, mut markers) = (Vec::new(), Vec::new());
        while let Some(row) = rows.next().map_err(failure)? {
            let (id, parent, detail): (i64, i64, String) =
                (row.get_unwrap(0), row.get_unwrap(1), row.get_unwrap(3));
            account::spend(100 + self.explained.entries.len())?;
            ancestors.truncate(ancestors.iter().position(|own| own.0 == parent).map_or(0, |at| at + 1));
            let depth = ancestors.last().map_or(depth, |own| own.1);
            let mut words = detail.split(' ');
            match (words.next(), words.next().and_then(tally::marker)) {
                (Some("CO-ROUTINE"), Some(_)) => ancestors.push((id, depth)),
                (Some("SCAN" | "SEARCH"), Some((tally, is_of_join))) => {
                    markers.push(Marker { tally, is_of_join, before: lines.len(), depth });
                }
                _ if let Some(node) = self.translate(&detail) => {
                    lines.push((depth, Node { role: Role::of(&detail), ..node }));
                    ancestors.push((id, depth + 1));
                }
                _ => {}
            }
        }
        Ok(Listing { lines, markers })
    }

    fn translate(&self, detail: &str) -> Option<Node> {
        if let Some((_, ours)) = WORDS.iter().find(|(start, _)| detail.starts_with(start)) {
            return Some((*ours).into());
        }
        let Some(scan) = detail.strip_prefix("SCAN ").or(detail.strip_prefix("SEARCH ")) else {
            let first = detail.split(' ').next()?;
            return ["UNION", "INTERSECT", "EXCEPT", "MERGE", "LEFT", "RIGHT", "INDEX"]
                .contains(&first)
                .then(|| match first {
                    "LEFT" | "RIGHT" | "INDEX" => "Subquery".into(),
                    _ => Node::from(&*(first[..1].to_owned() + &first[1..].to_lowercase())),
                });
        };
        let (alias, how) = scan.split_once(' ').unwrap_or((scan, ""));
        // For a bare `count(*)`, SQLite gives the table's own name.
        let is_counted = |id| {
            let name = crate::sqlite::layout::table(self.catalog.table(id));
            scan.strip_prefix(name.trim_matches('"'))
                .is_some_and(|rest| rest.is_empty() || rest.starts_with(" USING"))
        };
        let entries = || self.explained.entries.iter();
        let entry = entries()
            .find(|entry| entry.alias == alias)
            .or_else(|| entries().find(|entry| entry.table.is_some_and(is_counted)));
        let (label, table) =
            (entry.map_or("a subquery", |entry| &entry.label), entry.and_then(|entry| entry.table));
        let table = table.map(|id| self.catalog.table(id));
        let index = match how.split_once("INDEX index ") {
            Some((_, rest)) => rest
                .split(' ')
                .next()?
                .parse()
                .ok()
                .and_then(|id| self.catalog.find_id(id))
                .map(Relation::name),
            None => table
                .filter(|_| how.contains("PRIMARY KEY"))
                .and_then(Table::primary_key)
                .map(|key| &*key.name),
        };
        let only = if how.contains("COVERING") { "Only " } else { "" };
        let kind = match index {
            Some(_) => &format!("Index {only}Scan"),
            None if how.contains("AUTOMATIC") => "Temporary Index Scan",
            None if how.contains("VIRTUAL") => "Function Scan",
            None if table.is_some() => "Seq Scan",
            None => "Subquery Scan",
        };
        let using =
            index.map(|index| format!(" using {}", values::quote_identifier(index))).unwrap_or_default();
        let keys = how.split_once(" (").zip(index.and(table));
        let keys = keys.map(|((_, keys), table)| {
            format!(" ({}", conditions(table, keys.trim_end_matches(" LEFT-JOIN")))
        });
        let joined = if how.ends_with("LEFT-JOIN") { ", left joined" } else { "" };
        let text = format!("{kind}{using} on {label}{}{joined}", keys.as_deref().unwrap_or_default());
        let node = Node::new(&text, kind).with("Relation Name", table.map(|table| &*table.name));
        let node = Node { source: Some(entry.map_or(alias, |entry| &entry.alias).into()), ..node };
        Some(node.with("Index Name", index).with("Index Cond", keys.as_deref().map(str::trim_start)))
    }
}

/// SQLite writes `rowid=? AND "Name 2">?`, without the quotes.
fn conditions(table: &Table, keys: &str) -> String {
    let name = |stored: &str| {
        let position = match stored {
            "rowid" => Some(layout::address(table)[0]),
            _ => (0..table.columns.len()).find(|&at| layout::column(table, at).trim_matches('"') == stored),
        };
        position
            .and_then(|at| table.columns.get(at))
            .map_or("an expression".into(), |column| values::quote_identifier(&column.name))
    };
    let condition = |text: &str| match text.rfind(['=', '<', '>']).map(|at| text.split_at(at)) {
        Some((stored, rest)) => format!("{} {}", name(stored), rest.replacen('?', " ?", 1)),
        None => text.into(),
    };
    Vec::from_iter(keys.split(" AND ").map(condition)).join(" AND ")
}
