//! Actions as SQL, and rows as values. It is the same SQL for Bucketbound and PostgreSQL.

use std::collections::BTreeMap;

use super::plan::ACCOUNTS;
use crate::{
    client::{self, Statement},
    history::{Action, Answer, OPENING_CENTS, Row, Table, Value, WriteId, database_name},
};

pub fn tables(name: &str) -> Vec<Statement> {
    let accounts: Vec<_> = (0..ACCOUNTS).map(|id| format!("({id}, {OPENING_CENTS})")).collect();
    let statements = [
        format!("CREATE TABLE {name}.lists (id BIGINT PRIMARY KEY, items TEXT NOT NULL)"),
        format!("CREATE TABLE {name}.payments (id BIGINT PRIMARY KEY, written_by BIGINT NOT NULL)"),
        format!(
            "CREATE TABLE {name}.accounts (id BIGINT PRIMARY KEY, cents BIGINT NOT NULL CHECK (cents >= 0), \
             version BIGINT NOT NULL DEFAULT 0, written_by BIGINT)"
        ),
        format!(
            "CREATE TABLE {name}.entries (account BIGINT, version BIGINT, written_by BIGINT NOT NULL, \
             PRIMARY KEY (account, version))"
        ),
        format!("INSERT INTO {name}.accounts (id, cents) VALUES {}", accounts.join(", ")),
    ];
    statements.map(Statement::new).into()
}

pub fn statements(action: Action, write: WriteId) -> Vec<Statement> {
    let Some(row) = action.row() else {
        let sql = if action == Action::Savepoint { "SAVEPOINT s" } else { "ROLLBACK TO SAVEPOINT s" };
        return vec![Statement::new(sql)];
    };
    let name = database_name(row.database);
    let keyed = |sql: String| Statement::new(sql).with(row.key as i64);
    let (number, item) = (write.0 as i64, format!("{} ", write.0));
    let claim = || format!("INSERT INTO {name}.payments (id, written_by) VALUES ($1, $2)");
    match action {
        Action::Append(_) => {
            let upsert = format!(
                "INSERT INTO {name}.lists (id, items) VALUES ($1, $2) \
                 ON CONFLICT (id) DO UPDATE SET items = lists.items || excluded.items"
            );
            vec![keyed(upsert).with(item)]
        }
        Action::Extend(_) => {
            vec![keyed(format!("UPDATE {name}.lists SET items = items || $2 WHERE id = $1")).with(item)]
        }
        Action::Move(_, cents) => {
            let update = format!(
                "UPDATE {name}.accounts SET cents = cents + $2, version = version + 1, written_by = $3 \
                 WHERE id = $1"
            );
            let entry = format!(
                "INSERT INTO {name}.entries (account, version, written_by) \
                 SELECT id, version, written_by FROM {name}.accounts WHERE id = $1"
            );
            vec![keyed(update).with(cents).with(number), keyed(entry)]
        }
        Action::Claim(_) => vec![keyed(claim()).with(number)],
        Action::ClaimIfFree(_) => vec![keyed(claim() + " ON CONFLICT DO NOTHING").with(number)],
        _ => vec![keyed(select(&name, row.table) + " WHERE id = $1")],
    }
}

/// A read, by a statement that runs in another database.
pub fn read_from(home: u32, row: Row) -> Statement {
    let (home, rows) = (database_name(home), select(&database_name(row.database), row.table));
    let sql = format!("SELECT r.* FROM {home}.accounts a, ({rows} WHERE id = $1) r WHERE a.id = 0");
    Statement::new(sql).with(row.key as i64)
}

pub fn fleet_tables() -> Vec<Statement> {
    let tables = [
        "lists (database name, id bigint, items text)",
        "payments (database name, id bigint, written_by bigint)",
        "accounts (database name, id bigint, written_by bigint, version bigint, cents bigint)",
    ];
    let define =
        |table| format!("CREATE FOREIGN TABLE IF NOT EXISTS {table} SERVER fleet OPTIONS (databases 'd*')");
    tables.map(|table| Statement::new(define(table))).into()
}

pub fn read_from_fleet(row: Row) -> Statement {
    let (rows, name) = (select("public", row.table), database_name(row.database));
    Statement::new(format!("{rows} WHERE database = '{name}' AND id = $1")).with(row.key as i64)
}

/// An append that also reads a list of another database, and answers as that read would.
pub fn append_and_read(appended: Row, write: WriteId, read: Row) -> Statement {
    let mut append = statements(Action::Append(appended), write).remove(0);
    let items = format!("SELECT items FROM {}.lists WHERE id = $3", database_name(read.database));
    append.sql = format!("{} RETURNING $3::bigint, ({items})", append.sql);
    append.with(read.key as i64)
}

/// `None` if no server could rightly give this answer to one of this action's statements.
pub fn answer(action: Action, answer: &client::Answer) -> Option<Answer> {
    match (action, &answer.rows[..], answer.count()) {
        (Action::Savepoint | Action::Undo, [], None) => Some(Answer::Done),
        (Action::Read(row), [], _) if row.table != Table::Accounts => Some(Answer::Holds(Value::default())),
        (Action::Read(row), [found], _) => {
            let (key, value) = parse(row.table, found)?;
            (key == row.key).then_some(Answer::Holds(value))
        }
        (Action::Read(_), ..) => None,
        (_, [], Some(1)) => Some(Answer::Done),
        (Action::Extend(_) | Action::ClaimIfFree(_), [], Some(0)) => Some(Answer::NoRows),
        _ => None,
    }
}

/// The answer that this error amounts to, if the action can rightly get it.
pub fn rejection(action: Action, code: &str) -> Option<Answer> {
    match (action, code) {
        (Action::Claim(_), "23505") => Some(Answer::Duplicate),
        (Action::Move(..), "23514") => Some(Answer::Overdrawn),
        _ => None,
    }
}

const TABLES: [Table; 3] = [Table::Lists, Table::Payments, Table::Accounts];

pub fn dump(name: &str) -> Vec<Statement> {
    let entries = format!("SELECT account, written_by FROM {name}.entries ORDER BY account, version");
    TABLES.map(|table| select(name, table)).into_iter().chain([entries]).map(Statement::new).collect()
}

/// The rows in the answers to a [`dump`], each account with all of its writes.
pub fn contents(database: u32, answers: &[client::Answer]) -> Option<Vec<(Row, Value)>> {
    let mut entries = BTreeMap::<u64, Vec<WriteId>>::new();
    for entry in &answers.get(TABLES.len())?.rows {
        entries.entry(entry.integer(0)? as u64).or_default().push(WriteId(entry.integer(1)? as u64));
    }
    let mut rows = Vec::new();
    for (table, answer) in TABLES.into_iter().zip(answers) {
        for found in &answer.rows {
            let (key, mut value) = parse(table, found)?;
            if table == Table::Accounts {
                value.tail = entries.remove(&key).unwrap_or_default();
            }
            rows.push((Row { database, table, key }, value));
        }
    }
    let accounts = rows.iter().filter(|(row, _)| row.table == Table::Accounts).count();
    (accounts as u64 == ACCOUNTS && entries.is_empty()).then_some(rows)
}

fn select(name: &str, table: Table) -> String {
    match table {
        Table::Lists => format!("SELECT id, items FROM {name}.lists"),
        Table::Payments => format!("SELECT id, written_by FROM {name}.payments"),
        Table::Accounts => format!("SELECT id, written_by, version, cents FROM {name}.accounts"),
    }
}

fn parse(table: Table, row: &client::Row) -> Option<(u64, Value)> {
    let writes = row.text(1).unwrap_or_default().split_whitespace();
    let tail: Vec<_> = writes.map(|write| write.parse().ok().map(WriteId)).collect::<Option<_>>()?;
    let value = match table {
        Table::Lists | Table::Payments => Value { length: tail.len(), tail, cents: None },
        Table::Accounts => {
            Value { length: row.integer(2)?.try_into().ok()?, tail, cents: Some(row.integer(3)?) }
        }
    };
    Some((row.integer(0)? as u64, value))
}
