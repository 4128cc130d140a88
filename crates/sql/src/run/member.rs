//! The rows of a writing statement's WITH members.
//!
//! They are made before the statement's own, but for a query that calls stored code. PostgreSQL never runs such a member
//! if nothing comes to read it, which shows if the code writes.

use std::{collections::BTreeSet, ops::ControlFlow};

use values::{Result, Type, Value};

use super::{Inputs, Runner};
use crate::{
    plan::{Member, Sql, Step},
    sqlite::{Connection, context},
};

/// How far a statement has come with the parts of it that write.
#[derive(Default)]
pub struct Parts {
    /// How many have yet to work out their rows, with the one at hand.
    pub left: usize,
    /// Whether a member has given several rows. PostgreSQL may take each through its reader before it changes the next.
    pub may_take_turns: bool,
    /// The rows that they have updated or deleted.
    pub changed: BTreeSet<(catalog::Id, Vec<u8>)>,
}

pub enum MemberRows {
    /// As a list of handles.
    Made(String),
    Due(Box<Query>),
}

pub struct Query {
    sql: Sql,
    types: Vec<Type>,
    arguments: Vec<Value>,
    parameters: Vec<Type>,
}

impl MemberRows {
    /// `None` unless this member waits for its reader.
    pub(super) fn put_off(runner: Runner, Member { step, types, may_wait, .. }: &Member) -> Option<Self> {
        let (Step::Query(sql), true) = (step, may_wait) else { return None };
        sql.may_have_effects.then(|| {
            let (arguments, parameters) = (runner.arguments.to_vec(), runner.types.to_vec());
            Self::Due(Query { sql: sql.clone(), types: types.clone(), arguments, parameters }.into())
        })
    }

    pub fn made(&self) -> Option<String> {
        if let Self::Made(list) = self { Some(list.clone()) } else { None }
    }

    /// Runs the statement's member at this position, which is due.
    pub fn make(connection: &Connection, at: usize) -> Result<String> {
        let own =
            std::mem::replace(&mut connection.context().shelf.members[at], Self::Made(context::list([])));
        let Self::Due(query) = own else { unreachable!("it is made only once") };
        let (runner, mut handles) =
            (Runner { connection, arguments: &query.arguments, types: &query.parameters }, Vec::new());
        runner.each(&query.sql, Inputs::default(), &query.types, |row| {
            handles.push(connection.context().shelve_values(&query.types, row)?);
            Ok(ControlFlow::Continue(()))
        })?;
        let list = context::list(handles);
        connection.context().shelf.members[at] = Self::Made(list.clone());
        Ok(list)
    }
}
