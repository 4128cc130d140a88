//! Errors as a PostgreSQL client sees them, and those that several families of functions share.

use account::Refusal;
use serde::{Deserialize, Serialize};

use crate::{Halt, Question};

/// PostgreSQL's five-character error code.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState(pub [u8; 5]);

impl SqlState {
    pub const NOTICE: Self = Self(*b"00000");
    pub const WARNING: Self = Self(*b"01000");
    pub const NOT_SUPPORTED: Self = Self(*b"0A000");
    pub const UNKNOWN_DATABASE: Self = Self(*b"3D000");
    /// Not committed, and never will be.
    pub const RETRY: Self = Self(*b"40001");
    /// Wholly committed or wholly absent, and we cannot say which.
    pub const OUTCOME_UNKNOWN: Self = Self(*b"40003");
    pub const DEADLOCK: Self = Self(*b"40P01");
    pub const LIMIT_EXCEEDED: Self = Self(*b"54000");
    pub const CANCELED: Self = Self(*b"57014");
    pub const INTERNAL: Self = Self(*b"XX000");
    pub const CORRUPT: Self = Self(*b"XX001");

    pub const PROTOCOL_VIOLATION: Self = Self(*b"08P01");
    pub const CARDINALITY_VIOLATION: Self = Self(*b"21000");
    pub const DATA_EXCEPTION: Self = Self(*b"22000");
    pub const STRING_TOO_LONG: Self = Self(*b"22001");
    pub const OUT_OF_RANGE: Self = Self(*b"22003");
    pub const NULL_NOT_ALLOWED: Self = Self(*b"22004");
    pub const INVALID_DATETIME: Self = Self(*b"22007");
    pub const DATETIME_OVERFLOW: Self = Self(*b"22008");
    pub const INVALID_ZONE_OFFSET: Self = Self(*b"22009");
    pub const SEQUENCE_EXHAUSTED: Self = Self(*b"2200H");
    pub const SUBSTRING_ERROR: Self = Self(*b"22011");
    pub const DIVISION_BY_ZERO: Self = Self(*b"22012");
    pub const INTERVAL_FIELD_OVERFLOW: Self = Self(*b"22015");
    pub const INVALID_LOGARITHM: Self = Self(*b"2201E");
    pub const INVALID_POWER: Self = Self(*b"2201F");
    pub const INVALID_BUCKETS: Self = Self(*b"2201G");
    pub const INVALID_LIMIT: Self = Self(*b"2201W");
    pub const INVALID_OFFSET: Self = Self(*b"2201X");
    pub const INVALID_ENCODING: Self = Self(*b"22021");
    pub const INVALID_GRANT: Self = Self(*b"0LP01");
    pub const INVALID_PARAMETER: Self = Self(*b"22023");
    pub const INVALID_ESCAPE_SEQUENCE: Self = Self(*b"22025");
    pub const ARRAY_SUBSCRIPT_ERROR: Self = Self(*b"2202E");
    pub const INVALID_TEXT: Self = Self(*b"22P02");
    pub const INVALID_BINARY: Self = Self(*b"22P03");
    pub const BAD_COPY_FORMAT: Self = Self(*b"22P04");
    pub const UNTRANSLATABLE_CHARACTER: Self = Self(*b"22P05");
    pub const NOT_NULL_VIOLATION: Self = Self(*b"23502");
    pub const FOREIGN_KEY_VIOLATION: Self = Self(*b"23503");
    pub const UNIQUE_VIOLATION: Self = Self(*b"23505");
    pub const CHECK_VIOLATION: Self = Self(*b"23514");
    pub const EXCLUSION_VIOLATION: Self = Self(*b"23P01");
    pub const ACTIVE_TRANSACTION: Self = Self(*b"25001");
    pub const READ_ONLY_TRANSACTION: Self = Self(*b"25006");
    pub const NO_ACTIVE_TRANSACTION: Self = Self(*b"25P01");
    pub const FAILED_TRANSACTION: Self = Self(*b"25P02");
    pub const IDLE_IN_TRANSACTION: Self = Self(*b"25P03");
    pub const UNKNOWN_STATEMENT: Self = Self(*b"26000");
    pub const INVALID_AUTHORIZATION: Self = Self(*b"28000");
    pub const INVALID_PASSWORD: Self = Self(*b"28P01");
    pub const DEPENDENT_OBJECTS: Self = Self(*b"2BP01");
    pub const UNKNOWN_PORTAL: Self = Self(*b"34000");
    pub const EXTERNAL_ROUTINE: Self = Self(*b"39000");
    pub const UNKNOWN_SAVEPOINT: Self = Self(*b"3B001");
    pub const UNKNOWN_SCHEMA: Self = Self(*b"3F000");
    pub const INSUFFICIENT_PRIVILEGE: Self = Self(*b"42501");
    pub const SYNTAX_ERROR: Self = Self(*b"42601");
    pub const INVALID_NAME: Self = Self(*b"42602");
    pub const INVALID_COLUMN_DEFINITION: Self = Self(*b"42611");
    pub const DUPLICATE_COLUMN: Self = Self(*b"42701");
    pub const AMBIGUOUS_COLUMN: Self = Self(*b"42702");
    pub const UNDEFINED_COLUMN: Self = Self(*b"42703");
    pub const UNDEFINED_OBJECT: Self = Self(*b"42704");
    pub const DUPLICATE_OBJECT: Self = Self(*b"42710");
    pub const DUPLICATE_ALIAS: Self = Self(*b"42712");
    pub const DUPLICATE_FUNCTION: Self = Self(*b"42723");
    pub const AMBIGUOUS_FUNCTION: Self = Self(*b"42725");
    pub const GROUPING_ERROR: Self = Self(*b"42803");
    pub const DATATYPE_MISMATCH: Self = Self(*b"42804");
    pub const WRONG_OBJECT_TYPE: Self = Self(*b"42809");
    pub const INVALID_FOREIGN_KEY: Self = Self(*b"42830");
    pub const CANNOT_COERCE: Self = Self(*b"42846");
    pub const UNDEFINED_FUNCTION: Self = Self(*b"42883");
    pub const GENERATED_ALWAYS: Self = Self(*b"428C9");
    pub const UNDEFINED_TABLE: Self = Self(*b"42P01");
    pub const UNDEFINED_PARAMETER: Self = Self(*b"42P02");
    pub const DUPLICATE_PORTAL: Self = Self(*b"42P03");
    pub const DUPLICATE_DATABASE: Self = Self(*b"42P04");
    pub const DUPLICATE_STATEMENT: Self = Self(*b"42P05");
    pub const RESERVED_NAME: Self = Self(*b"42939");
    pub const DUPLICATE_SCHEMA: Self = Self(*b"42P06");
    pub const DUPLICATE_TABLE: Self = Self(*b"42P07");
    pub const AMBIGUOUS_PARAMETER: Self = Self(*b"42P08");
    pub const AMBIGUOUS_ALIAS: Self = Self(*b"42P09");
    pub const INVALID_COLUMN_REFERENCE: Self = Self(*b"42P10");
    pub const INVALID_CURSOR_DEFINITION: Self = Self(*b"42P11");
    pub const INVALID_FUNCTION_DEFINITION: Self = Self(*b"42P13");
    pub const INVALID_TABLE_DEFINITION: Self = Self(*b"42P16");
    pub const INVALID_OBJECT_DEFINITION: Self = Self(*b"42P17");
    pub const INDETERMINATE_DATATYPE: Self = Self(*b"42P18");
    pub const INVALID_RECURSION: Self = Self(*b"42P19");
    pub const WINDOWING_ERROR: Self = Self(*b"42P20");
    pub const CHECK_OPTION_VIOLATION: Self = Self(*b"44000");
    pub const DISK_FULL: Self = Self(*b"53100");
    pub const OUT_OF_MEMORY: Self = Self(*b"53200");
    pub const TOO_MANY_CONNECTIONS: Self = Self(*b"53300");
    pub const CONFIGURATION_LIMIT_EXCEEDED: Self = Self(*b"53400");
    pub const TOO_COMPLEX: Self = Self(*b"54001");
    pub const TOO_MANY_COLUMNS: Self = Self(*b"54011");
    pub const TOO_MANY_ARGUMENTS: Self = Self(*b"54023");
    pub const WRONG_OBJECT_STATE: Self = Self(*b"55000");
    pub const OBJECT_IN_USE: Self = Self(*b"55006");
    pub const SNAPSHOT_TOO_OLD: Self = Self(*b"72000");
    pub const FIXED_SETTING: Self = Self(*b"55P02");
    pub const LOCK_NOT_AVAILABLE: Self = Self(*b"55P03");
    pub const UNSAFE_NEW_LABEL: Self = Self(*b"55P04");
    pub const SHUTTING_DOWN: Self = Self(*b"57P01");
    pub const CANNOT_CONNECT_NOW: Self = Self(*b"57P03");

    pub const NO_ACTIVE_HANDLER: Self = Self(*b"0Z002");
    pub const CASE_NOT_FOUND: Self = Self(*b"20000");
    pub const INVALID_TERMINATION: Self = Self(*b"2D000");
    pub const ERROR_IN_ASSIGNMENT: Self = Self(*b"22005");
    pub const TRIGGERED_CHANGE: Self = Self(*b"27000");
    pub const NO_RETURN: Self = Self(*b"2F005");
    pub const RAISE_EXCEPTION: Self = Self(*b"P0001");
    pub const NO_DATA_FOUND: Self = Self(*b"P0002");
    pub const TOO_MANY_ROWS: Self = Self(*b"P0003");
    pub const ASSERT_FAILURE: Self = Self(*b"P0004");

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

impl std::fmt::Debug for SqlState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{state:?}: {message}")]
pub struct SqlError {
    pub state: SqlState,
    pub message: String,
    pub hint: Option<String>,
    /// Boxed because few errors have any, and every `Result` pays for the size.
    pub details: Option<Box<Details>>,
    /// Code goes by this and by the state. The message is for people, and RAISE can spell any.
    #[serde(skip)]
    pub halt: Option<Halt>,
}

/// The optional fields of an error message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    pub detail: Option<String>,
    pub constraint: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub phase: Phase,
    /// In characters of the client's text, from 1.
    pub position: Option<u32>,
    pub schema: Option<String>,
    pub data_type: Option<String>,
    /// Where stored code was, from the innermost call outwards.
    pub context: Option<String>,
    /// What the statement raised before it failed.
    pub notices: Vec<Notice>,
    /// The run has kept nothing, and another may succeed if its session answers this.
    #[serde(skip)]
    pub question: Option<Question>,
}

/// The message of the extended protocol that PostgreSQL answers with an error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Parse,
    Bind,
    #[default]
    Execute,
}

/// A message that does not end its statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub level: Level,
    pub report: SqlError,
}

impl Notice {
    pub fn size_in_bytes(&self) -> usize {
        let SqlError { message, hint, details, .. } = &self.report;
        let texts = details
            .iter()
            .flat_map(|it| [&it.detail, &it.constraint, &it.table, &it.column, &it.schema, &it.data_type]);
        size_of::<Self>()
            + message.len()
            + texts
                .chain([hint])
                .map(|it| size_of_val(it) + it.as_ref().map_or(0, String::len))
                .sum::<usize>()
    }
}

/// In the order of `client_min_messages`, which never holds back the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Level {
    Debug,
    Log,
    Notice,
    Warning,
    Info,
}

impl Level {
    pub const ALL: [Self; 5] = [Self::Debug, Self::Log, Self::Notice, Self::Warning, Self::Info];

    pub fn name(self) -> &'static str {
        ["DEBUG", "LOG", "NOTICE", "WARNING", "INFO"][self as usize]
    }
}

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

/// Returns the error with the named [`SqlState`] and a formatted message.
#[macro_export]
macro_rules! fail {
    ($state:ident, $($message:tt)+) => {
        return Err($crate::SqlError::new($crate::SqlState::$state, format!($($message)+)))
    };
}

impl SqlError {
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self { state, message: abridged(message.into()), hint: None, details: None, halt: None }
    }

    pub fn with_halt(self, halt: Halt) -> Self {
        Self { halt: Some(halt), ..self }
    }

    pub fn question(&self) -> Option<&Question> {
        self.details.as_ref()?.question.as_ref()
    }

    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    pub fn in_phase(mut self, phase: Phase) -> Self {
        if phase != self.phase() {
            self.details.get_or_insert_default().phase = phase;
        }
        self
    }

    pub fn phase(&self) -> Phase {
        self.details.as_ref().map_or(Phase::Execute, |details| details.phase)
    }

    pub fn with_detail(mut self, detail: impl Into<String>) -> Self {
        self.details.get_or_insert_default().detail = Some(abridged(detail.into()));
        self
    }

    pub fn with_constraint(mut self, constraint: impl Into<String>) -> Self {
        self.details.get_or_insert_default().constraint = Some(constraint.into());
        self
    }

    pub fn with_table(mut self, table: impl Into<String>) -> Self {
        self.details.get_or_insert_default().table = Some(table.into());
        self
    }

    pub fn with_column(mut self, column: impl Into<String>) -> Self {
        self.details.get_or_insert_default().column = Some(column.into());
        self
    }

    /// The refusal that we give where we cannot give PostgreSQL's answer.
    pub fn unsupported(what: impl std::fmt::Display, hint: impl Into<String>) -> Self {
        Self::new(SqlState::NOT_SUPPORTED, format!("{what} is not supported")).with_hint(hint)
    }

    pub fn is_refusal(&self) -> bool {
        self.state == SqlState::NOT_SUPPORTED && self.message.ends_with("is not supported")
    }

    pub fn not_utf8() -> Self {
        Self::new(SqlState::INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"")
    }
}

/// Many messages quote the input, and an error outlives the account that paid for that.
pub fn abridged(text: String) -> String {
    const MAX_BYTES: usize = 16 << 10;
    if text.len() <= MAX_BYTES {
        text
    } else {
        format!("{}...", &text[..text.floor_char_boundary(MAX_BYTES)])
    }
}

impl From<Refusal> for SqlError {
    #[cold]
    fn from(refusal: Refusal) -> Self {
        let (state, message) = match refusal {
            Refusal::Stopped | Refusal::Budget => {
                return Self::new(SqlState::CANCELED, "the run was stopped");
            }
            Refusal::Panic => {
                return Self::new(
                    SqlState::INTERNAL,
                    "internal error: the statement met a bug in Bucketbound",
                )
                .with_hint("Nothing was committed. The node's log says where it happened.");
            }
            Refusal::Memory(limit) => (
                SqlState::OUT_OF_MEMORY,
                format!("out of memory: statement exceeds bucketbound.statement_memory ({}kB)", limit >> 10),
            ),
            Refusal::Scratch(limit) => (
                SqlState::CONFIGURATION_LIMIT_EXCEEDED,
                format!("temporary file size exceeds temp_file_limit ({}kB)", limit >> 10),
            ),
            Refusal::Share => (
                SqlState::OUT_OF_MEMORY,
                "out of memory: this database's statements exceed its share of the node's --memory".into(),
            ),
        };
        Self::new(state, message).with_hint("Work in batches, with LIMIT or a range of keys.")
    }
}

pub(crate) fn division_by_zero() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

/// The most bytes that a function's result may have. PostgreSQL stops at 1 GiB, but here a node is
/// shared by many merchants and must outlive `repeat('x', 1000000000)` from each.
const MAX_RESULT_BYTES: usize = 64 << 20;

/// To be asked at each turn of a loop that builds a value, with its size so far.
pub(crate) fn check_size(bytes: usize) -> Result<()> {
    if bytes > MAX_RESULT_BYTES {
        fail!(LIMIT_EXCEEDED, "requested length too large: a value may have {} MiB", MAX_RESULT_BYTES >> 20);
    }
    Ok(account::spend(1)?)
}

/// To be asked before making, all at once, a value that may be much larger than the arguments.
pub(crate) fn make_room(bytes: usize) -> Result<()> {
    check_size(bytes)?;
    Ok(account::afford(bytes)?)
}

/// For arguments with which PostgreSQL 15 overflows without noticing. Its answer is not worth having.
pub(crate) fn wraps_around(what: &str) -> SqlError {
    SqlError::unsupported(
        format_args!("{what} this large"),
        "PostgreSQL would overflow and give a wrong answer.",
    )
}
