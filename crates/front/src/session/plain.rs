//! Reading a *plain* request: one whole transaction that only reads and writes rows.
//!
//! It is a query, or a pipeline of unnamed portals, perhaps between BEGIN and COMMIT. Reading it does nothing that
//! may not be done twice, so anything else, a mistake included, is simply left to the session's usual way of reading.

use std::sync::Arc;

use sql::{
    Arguments, Effect, Formats,
    scan::{Control, Modes, Names, Placement, Query, Scanned},
};

use super::{
    Session, TEXT,
    extended::{arguments, binds},
    pending::{Allowance, Describe, Fetch},
    prepared::Prepared,
};
use crate::{
    Backend, Routed,
    form::Blank,
    limits::Limit,
    wire::{Fields, Frame, Object, Replies},
};

/// Of its messages, and again of its statements. Handling so much is a brief turn, and takes no memory worth counting.
const MOST_BYTES: usize = 8 << 10;
const MOST_STATEMENTS: usize = 32;

/// What is left to do if the transaction commits.
#[derive(Default)]
pub struct Script {
    /// All the replies, with a [`Blank`] for each statement's answer.
    pub replies: Replies,
    pub gaps: Vec<Gap>,
    pub has_closed: bool,
    /// It has a simple query, which ends the unnamed statement.
    pub ends_unnamed: bool,
    pub parsed: Vec<Arc<Prepared>>,
}

/// Where an answer belongs in the replies, and how it is put.
pub struct Gap {
    pub at: usize,
    pub database: Arc<str>,
    pub describe: Describe,
    pub formats: Formats,
    pub fetch: Option<Box<Fetch>>,
}

impl Script {
    /// Makes its replies a [form](crate::form). Returns whether one database's owner could fill that in.
    fn write_blanks(&mut self) -> bool {
        for Gap { at, describe, fetch, .. } in &self.gaps {
            let blank = Blank { describe: *describe, wants_types: fetch.is_some() };
            self.replies.bytes[*at..][..Blank::BYTES].copy_from_slice(&blank.to_bytes());
        }

        let is_whole = |gap: &Gap| gap.fetch.as_ref().is_none_or(|fetch| fetch.limit.is_none());
        self.gaps.iter().all(|gap| gap.database == self.gaps[0].database && is_whole(gap))
    }
}

pub struct Plain {
    pub statements: Vec<Routed>,
    pub time: Allowance,
    /// Of the input.
    pub bytes: usize,
    /// Its owner may write the replies.
    pub has_form: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Block {
    None,
    Open(Modes),
    Committed,
}

struct Reader<'r, 'a, B: Backend> {
    session: &'r Session<'a, B>,
    input: &'r [u8],
    now: i64,
    block: Block,
    /// A query has been parsed or run, after which BEGIN may fail.
    has_snapshot: bool,
    plain: Plain,
    statement_bytes: usize,
    script: &'r mut Script,
}

pub(super) fn is_plain(query: &Query) -> bool {
    let Names { catalog, lists_databases, lists_roles, lists_search_path, reads_settings, .. } = query.names;
    let Names { lists_sessions, lists_usage, asks_own_process, asks_what_was_drawn, .. } = query.names;
    matches!(query.effect, Effect::Read | Effect::Write)
        && matches!(
            query,
            Query { may_change_schema: false, placement: Placement::Anywhere, cursor: None, .. }
        )
        && !(catalog || lists_databases || lists_roles || lists_search_path || reads_settings)
        && !(lists_sessions || lists_usage || asks_own_process || asks_what_was_drawn)
        && !query.names.makes_temporary
        && !query.is_explain_analyze()
}

impl<B: Backend> Session<'_, B> {
    /// The first transaction of the input, if it is plain. The session must be at rest.
    pub(super) fn read_plain(&mut self, input: &[u8], script: &mut Script) -> Option<Plain> {
        script.replies.bytes.clear();
        script.gaps.clear();
        script.parsed.clear();
        (script.has_closed, script.ends_unnamed) = (false, false);
        let mut plain = Plain {
            statements: Vec::with_capacity(4),
            time: Allowance::default(),
            bytes: 0,
            has_form: false,
        };
        let (input, now) = (&input[..input.len().min(MOST_BYTES)], self.now());
        // Drivers make room in their caches first. That cannot fail, and a second reading finds nothing left to do.
        while let Some(close) = Frame::first(&input[plain.bytes..]).filter(|frame| frame.tag == b'C')
            && let Ok(Object::Statement(name)) = close.body.object()
        {
            self.statements.remove(name);
            script.replies.close_complete();
            (plain.bytes, script.has_closed) = (plain.bytes + close.size(), true);
        }
        let mut reader = Reader {
            session: self,
            input,
            now,
            block: Block::None,
            has_snapshot: false,
            plain,
            statement_bytes: 0,
            script,
        };
        reader.transaction().map(|()| reader.plain).filter(|plain| !plain.statements.is_empty())
    }
}

impl<'r, B: Backend> Reader<'r, '_, B> {
    fn next(&mut self) -> Option<Frame<'r>> {
        Frame::first(&self.input[self.plain.bytes..]).inspect(|frame| self.plain.bytes += frame.size())
    }

    fn transaction(&mut self) -> Option<()> {
        loop {
            let frame = self.next()?;
            match frame.tag {
                b'S' => {}
                _ if self.block == Block::Committed => return None,
                b'Q' => self.query(frame.body.query().ok()?)?,
                b'P' => self.parse(frame.body)?,
                b'B' => self.bind_and_execute(frame.body)?,
                _ => return None,
            }
            match (frame.tag, self.block) {
                (b'Q' | b'S', Block::Open(_)) => self.script.replies.ready(b'T'),
                (b'Q' | b'S', Block::None | Block::Committed) => break,
                _ => {}
            }
        }
        if let ([only], Block::None) = (&mut self.plain.statements[..], self.block) {
            only.statement.let_pause();
        }
        self.script.replies.ready(b'I');
        self.plain.has_form = self.script.write_blanks();
        Some(())
    }

    fn query(&mut self, text: &str) -> Option<()> {
        self.forget_unnamed();
        self.script.ends_unnamed = true;
        let before = self.plain.statements.len();
        for scanned in &mut self.session.scan_briefly(text, 0)?.ok().filter(|it| !it.0.is_empty())?.0 {
            match scanned.as_mut().ok()? {
                Scanned::Query(query) if query.parameters == 0 => {
                    let literals = std::mem::take(&mut query.literals);
                    self.statement(query, literals, Describe::IfAny, TEXT)?;
                }
                Scanned::Control(control) => self.control(control)?,
                _ => return None,
            }
        }
        if self.plain.statements.len() > before {
            self.session.show_active(text, self.now, self.plain.statements.last());
        }
        Some(())
    }

    /// An unnamed statement that has been replaced need not learn its types, so it is freed while that is cheap.
    fn forget_unnamed(&mut self) {
        self.script.parsed.retain(|prepared| !prepared.name.is_empty());
        if let Some(gap) = self.script.gaps.last_mut() {
            gap.fetch.take_if(|fetch| fetch.limit.is_none() && fetch.prepared.name.is_empty());
        }
    }

    fn parse(&mut self, body: Fields) -> Option<()> {
        let (name, text, types) = body.parse().ok()?;
        if binds(Frame::first(&self.input[self.plain.bytes..])) != Some(name) {
            return None;
        } else if name.is_empty() {
            self.forget_unnamed();
        } else if !self.session.statements.would_take(name) || self.parsed(name).is_some() {
            return None;
        }
        let (scanned, _) = self.session.scan_briefly(text, types.len())?.ok()?;
        let [statement] = <[_; 1]>::try_from(scanned).ok()?;
        let statement = statement.ok().filter(|_| self.script.parsed.len() < MOST_STATEMENTS)?;
        if matches!(&statement, Scanned::Query(query) if query.parameters > MOST_BYTES / 32) {
            return None;
        }
        self.has_snapshot |= super::modes::plans_on_snapshot(Some(&statement));
        // A plain statement takes little beyond its text and literals.
        let scanned = (Some(statement), 0);
        self.script.parsed.push(self.session.parsed(name, text, scanned, types).ok()?);
        self.script.replies.parse_complete();
        Some(())
    }

    fn parsed(&self, name: &str) -> Option<&Arc<Prepared>> {
        self.script
            .parsed
            .iter()
            .rfind(|it| it.name.len() == name.len() && (name.is_empty() || *it.name == *name))
    }

    fn bind_and_execute(&mut self, body: Fields) -> Option<()> {
        let bind = body.bind().ok().filter(|bind| bind.portal.is_empty())?;
        let (mut next, mut describe) = (self.next()?, Describe::No);
        if next.tag == b'D' && matches!(next.body.object(), Ok(Object::Portal(""))) {
            (next, describe) = (self.next()?, Describe::Asked);
        }
        let (b'E', Ok(("", limit))) = (next.tag, next.body.execute()) else { return None };
        self.script.replies.bind_complete();
        let own = self.parsed(bind.statement).cloned();
        let prepared = match &own {
            Some(own) => own,
            None if bind.statement.is_empty() && self.script.ends_unnamed => return None,
            None => self.session.statements.get(bind.statement).ok()?,
        };
        let query = match prepared.statement.as_ref().filter(|_| bind.count == prepared.declared.len())? {
            Scanned::Query(query)
                if query.literals.size_in_bytes() < MOST_BYTES && !prepared.has_guessed_types() =>
            {
                query
            }
            Scanned::Control(control) => {
                if let Describe::Asked = describe {
                    self.script.replies.columns(None, &TEXT);
                }
                return self.control(control);
            }
            _ => return None,
        };
        let arguments = arguments(&bind, prepared.argument_types(), &query.literals);
        let (routed, gap) = self.statement(query, arguments, describe, bind.result_formats)?;
        prepared.hold_to_types(&mut routed.statement);
        prepared.hold_to_zone(&mut routed.statement);
        let is_untyped = !prepared.is_typed();
        // Its types come from its first database, and would have to be asked for.
        if is_untyped && *prepared.first_database.get_or_init(|| routed.database.clone()) != routed.database {
            return None;
        }
        gap.fetch = (is_untyped || limit.is_some()).then(|| {
            Box::new(Fetch { portal: Default::default(), limit, prepared: prepared.clone(), is_untyped })
        });
        self.session.show_active(&prepared.shown, self.now, self.plain.statements.last());
        Some(())
    }

    fn control(&mut self, control: &Control) -> Option<()> {
        let tag;
        (self.block, tag) = match (control, self.block) {
            (Control::Begin { tag, modes }, Block::None) if !self.has_snapshot => (Block::Open(*modes), *tag),
            (Control::Commit { chain: false }, Block::Open(_)) => (Block::Committed, "COMMIT"),
            _ => return None,
        };
        self.script.replies.command_complete(tag);
        Some(())
    }

    fn statement(
        &mut self,
        query: &Query,
        arguments: Arguments,
        describe: Describe,
        formats: Formats,
    ) -> Option<(&mut Routed, &mut Gap)> {
        let session = self.session;
        if !is_plain(query)
            || self.block == Block::Committed
            || self.plain.statements.len() == MOST_STATEMENTS
        {
            return None;
        }
        self.has_snapshot = true;
        let named = session.route(query).ok()?.filter(|database| {
            !database.starts_with("pg_") && !super::across::may_run_across(query, database)
        })?;
        // One copy of the name is enough to keep.
        let database = self
            .script
            .gaps
            .last()
            .map(|gap| &gap.database)
            .filter(|it| **it == named)
            .cloned()
            .unwrap_or(named);
        let statement = session.undated_statement(query, arguments, formats.clone());
        let routed = Routed { terms: session.terms(&database), database: database.clone(), statement };
        let routed = self.plain.statements.push_mut(routed);
        let statement = &mut routed.statement;
        (statement.now, routed.terms.reads) = (self.now, session.settings.current.reads);
        if let Block::Open(Modes { read_only: Some(read_only), .. }) = self.block {
            statement.read_only = read_only;
        }
        if self.block != Block::None {
            statement.steering = sql::steering::Steering::InBlock;
        }
        statement.timeout = session.timeout(Limit::StatementTimeout, &database);
        self.plain.time = self.plain.time.and(statement.timeout);
        self.statement_bytes += statement.size_in_bytes();
        if self.statement_bytes > MOST_BYTES
            || session.must_look_up(query, &statement.naming)
            || session.access.is_frozen(&database)
            || session.may_mean_users_database(&database, &statement.naming)
            || !session.access.confine(&database, statement).ok()?
            || !session.access.supply_definers(&database, statement, false)
        {
            return None;
        }
        let gap = Gap { at: self.script.replies.bytes.len(), database, describe, formats, fetch: None };
        self.script.replies.put(&[0; Blank::BYTES]);
        Some((routed, self.script.gaps.push_mut(gap)))
    }
}
