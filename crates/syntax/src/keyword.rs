//! The words that decide where names and literals stand. Words with the same effect share a value.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keyword {
    None,
    Array,
    As,
    Copy,
    Create,
    Delete,
    Distinct,
    Drop,
    From,
    Index,
    Insert,
    Into,
    Join,
    Like,
    Merge,
    On,
    Recursive,
    References,
    Select,
    Table,
    Update,
    Using,
    Values,
    With,
    /// DATABASE or SCHEMA.
    Database,
    /// VIEW or SEQUENCE.
    Relation,
    /// A command that is followed by a list of tables.
    OverTables,
    /// May stand between a word that announces a table and the table.
    BeforeTable,
    /// Ends a list of tables, and a value may follow.
    Clause,
    /// Ends a list of tables, and no value follows.
    EndOfTables,
    /// A value follows.
    BeforeValue,
    /// The numbers in parentheses after it are no values.
    Sized,
    /// PRECEDING or FOLLOWING.
    FrameBound,
    /// The two functions that change the sequence named by their first argument.
    Nextval,
    Setval,
    Notify,
    /// A function that looks up the relation named by its first argument.
    ReadsNamed,
    Currval,
    Regclass,
    /// The type, or `to_regnamespace`.
    Regnamespace,
    /// Has a value that depends on the database.
    OfDatabase,
    /// `current_schema` or `current_schemas`.
    CurrentSchema,
    CurrentSetting,
    /// `pg_backend_pid`, or another function that asks who its client is.
    BackendPid,
    /// A function that only the session's node can carry out, such as those of replication slots.
    OfNode,
    /// A function that cancels or ends a session.
    Signals,
    /// A function that takes or releases an advisory lock.
    Advisory,
}

impl Keyword {
    pub fn of(word: &[u8]) -> Self {
        let mut buffer = [0; 32];
        let Some(lower) = buffer.get_mut(..word.len()) else { return Self::of_long(word) };
        for (lower, byte) in lower.iter_mut().zip(word) {
            *lower = byte.to_ascii_lowercase();
        }
        match &*lower {
            b"array" => Self::Array,
            b"as" => Self::As,
            b"copy" => Self::Copy,
            b"create" => Self::Create,
            b"delete" => Self::Delete,
            b"distinct" => Self::Distinct,
            b"drop" => Self::Drop,
            b"from" => Self::From,
            b"index" => Self::Index,
            b"insert" => Self::Insert,
            b"into" => Self::Into,
            b"join" => Self::Join,
            b"like" => Self::Like,
            b"merge" => Self::Merge,
            b"on" => Self::On,
            b"recursive" => Self::Recursive,
            b"references" => Self::References,
            b"select" => Self::Select,
            b"table" => Self::Table,
            b"update" => Self::Update,
            b"using" => Self::Using,
            b"values" => Self::Values,
            b"with" => Self::With,
            b"database" | b"schema" => Self::Database,
            b"view" | b"sequence" => Self::Relation,
            b"truncate" | b"lock" | b"vacuum" | b"analyze" | b"analyse" => Self::OverTables,
            b"only" | b"lateral" | b"if" | b"not" | b"exists" | b"concurrently" | b"full" | b"freeze"
            | b"verbose" => Self::BeforeTable,
            b"where" | b"having" | b"limit" | b"offset" | b"returning" => Self::Clause,
            b"group" | b"order" | b"fetch" | b"for" | b"union" | b"intersect" | b"except" | b"window"
            | b"set" | b"do" => Self::EndOfTables,
            b"and" | b"or" | b"between" | b"when" | b"then" | b"else" | b"ilike" => Self::BeforeValue,
            b"numeric" | b"decimal" | b"dec" | b"varchar" | b"char" | b"character" | b"varying"
            | b"bpchar" | b"nchar" | b"timestamp" | b"timestamptz" | b"time" | b"timetz" | b"interval"
            | b"second" | b"float" | b"bit" | b"varbit" | b"current_timestamp" | b"current_time"
            | b"localtimestamp" | b"localtime" => Self::Sized,
            b"preceding" | b"following" => Self::FrameBound,
            b"nextval" => Self::Nextval,
            b"setval" => Self::Setval,
            b"pg_notify" => Self::Notify,
            b"currval" | b"lastval" => Self::Currval,
            b"to_regclass" | b"pg_get_serial_sequence" => Self::ReadsNamed,
            b"regclass" => Self::Regclass,
            b"current_database" | b"current_catalog" | b"format_type" | b"obj_description"
            | b"col_description" | b"regtype" | b"to_regtype" => Self::OfDatabase,
            b"current_schema" | b"current_schemas" => Self::CurrentSchema,
            b"current_setting" => Self::CurrentSetting,
            b"pg_backend_pid"
            | b"pg_current_xact_id"
            | b"txid_current"
            | b"inet_client_addr"
            | b"inet_client_port"
            | b"current_query" => Self::BackendPid,
            b"pg_stat_statements_reset" => Self::OfNode,
            b"pg_blocking_pids" | b"pg_cancel_backend" | b"pg_terminate_backend" => Self::Signals,
            [b'p', b'g', b'_', ..] if Self::of_long(word) != Self::None => Self::of_long(word),
            [b'p', b'g', b'_', ..] | [b'h', b'a', b's', b'_', .., b'l', b'e', b'g', b'e'] => Self::OfDatabase,
            b"regnamespace" | b"to_regnamespace" => Self::Regnamespace,
            b"regproc"
            | b"regprocedure"
            | b"to_regproc"
            | b"to_regprocedure"
            | b"regrole"
            | b"to_regrole"
            | b"row_security_active" => Self::OfDatabase,
            _ => Self::None,
        }
    }

    fn of_long(word: &[u8]) -> Self {
        let starts =
            |prefix: &[u8]| word.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix));
        let of_slots: [&[u8]; 6] = [
            b"pg_create_logical_",
            b"pg_drop_replication_",
            b"pg_replication_slot_",
            b"pg_logical_slot_",
            b"pg_current_wal_",
            b"pg_current_snapshot",
        ];
        if of_slots.into_iter().any(starts) {
            Self::OfNode
        } else if starts(b"pg_advisory_") || starts(b"pg_try_advisory_") {
            Self::Advisory
        } else {
            Self::None
        }
    }
}

/// The last words of the types whose literals are lifted.
const TYPE_WORDS: [&str; 9] =
    ["date", "time", "timestamp", "timestamptz", "zone", "interval", "numeric", "uuid", "jsonb"];

pub fn is_type_word(word: &str) -> bool {
    TYPE_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word))
}
