//! Whether a statement may run its plan, given its role's [`Privileges`].

use values::Result;

use crate::{
    Command, Privileges,
    catalog::Catalog,
    locks::{Mode, Wanted},
    plan::{Plan, Step, Then, Work, WriteKind},
};

/// As in PostgreSQL, what a foreign key does in turn needs no privilege.
pub fn check_privileges(plan: &Plan, held: Privileges, catalog: &Catalog) -> Result<()> {
    if held.is_all() {
        return Ok(());
    }
    check_locks(plan, held)?;
    check_row_security(plan, held, catalog)?;
    if !plan.writes {
        return Ok(());
    } else if plan.only_notifies {
        return if held == Privileges::SELECT {
            held.require(Privileges::INSERT, format_args!("NOTIFY"))
        } else {
            Ok(())
        };
    } else if plan.sets_sequence {
        held.require(Privileges::UPDATE, format_args!("setval"))?;
    }
    match &plan.work {
        Work::Steps(members, last) => {
            let steps = members.iter().map(|member| &member.step).chain([last]);
            let mut writes = steps
                .filter_map(|it| if let Step::Write(write) = it { Some(write) } else { None })
                .peekable();
            if writes.peek().is_none() && !held.contains(Privileges::UPDATE) {
                held.require(Privileges::INSERT, format_args!("nextval"))?;
            }
            writes.try_for_each(|write| {
                held.require(
                    needed_for(&write.kind),
                    format_args!("table {}", catalog.table(write.table.id).name),
                )
            })
        }
        Work::Explain(explained) => check_privileges(&explained.plan, held, catalog),
        _ if plan.command == Command::Truncate => {
            held.require(Privileges::TRUNCATE, format_args!("TRUNCATE"))
        }
        _ => held.require(Privileges::CREATE, format_args!("changing definitions")),
    }
}

/// Whoever may change definitions stands for a table's owner. With no policies, PostgreSQL would show any other role no rows.
fn check_row_security(plan: &Plan, held: Privileges, catalog: &Catalog) -> Result<()> {
    match plan.secured.filter(|_| !held.contains(Privileges::CREATE)) {
        Some(table) => Err(values::SqlError::unsupported(
            format_args!(
                "using \"{}\", which has row security, without its owner's rights",
                catalog.table(table).name
            ),
            "GRANT CREATE ON DATABASE, or DISABLE ROW LEVEL SECURITY.",
        )),
        None => Ok(()),
    }
}

/// A lock keeps writers waiting, so as in PostgreSQL it takes the right to change rows.
fn check_locks(plan: &Plan, held: Privileges) -> Result<()> {
    // A role that may only read takes no locks. It may say FOR UPDATE, but must not seem to have claimed a row.
    if plan.probes_locks || plan.locks_rows && held != Privileges::SELECT {
        held.require(Privileges::UPDATE, format_args!("locking rows"))?;
    }
    let is_strong = |lock: &Wanted| lock.mode > Mode::RowExclusive;
    if plan.table_locks.iter().any(is_strong) && !held.intersects(Privileges::DELETE | Privileges::TRUNCATE) {
        held.require(Privileges::UPDATE, format_args!("locking tables"))?;
    }
    Ok(())
}

fn needed_for(kind: &WriteKind) -> Privileges {
    match kind {
        WriteKind::Insert(_, Some(conflict)) if conflict.update.is_some() => {
            Privileges::INSERT | Privileges::UPDATE
        }
        WriteKind::Insert(..) => Privileges::INSERT,
        WriteKind::Update(..) => Privileges::UPDATE,
        WriteKind::Delete(..) => Privileges::DELETE,
        WriteKind::Merge(.., clauses) => Privileges::from_iter(clauses.iter().map(|when| match when.then {
            Then::Insert(_) => Privileges::INSERT,
            Then::Update(..) => Privileges::UPDATE,
            Then::Delete => Privileges::DELETE,
            Then::Nothing => Privileges::empty(),
        })),
    }
}
