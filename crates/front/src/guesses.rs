//! What [look-ups](crate::session::bringing) in merchants' databases are likely to find, for statements that read a shared one.
//!
//! All merchants have the same tables, so one's answer saves the next a trip. The look-up still runs before the statement does,
//! and a wrong guess has the transaction run again. Each role has guesses of its own.

use std::sync::Arc;

use host::Map;
use parking_lot::Mutex;
use sql::across::Header;

/// Of all their headers. Beyond this all are forgotten.
const MOST_COLUMNS: usize = 1 << 16;
/// How many look-ups in a row must agree. So a merchant whose tables differ costs the others little.
const DOUBT: u8 = 8;

/// A role, whether it sees schemas, and the names that it asks for.
pub type Asked = (Arc<str>, bool, Vec<(Option<String>, String)>);

#[derive(Default)]
pub struct Guesses(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// With how much doubt is left.
    answers: Map<Asked, (Vec<Option<Header>>, u8)>,
    columns: usize,
}

fn weight(asked: &Asked, headers: &[Option<Header>]) -> usize {
    4 * asked.2.len() + headers.iter().flatten().map(|it| it.columns.len()).sum::<usize>()
}

impl Guesses {
    pub fn of(&self, asked: &Asked) -> Option<Vec<Option<Header>>> {
        self.0.lock().answers.get(asked).filter(|(_, doubt)| *doubt == 0).map(|it| it.0.clone())
    }

    pub fn doubt(&self, asked: &Asked) {
        self.0.lock().answers.get_mut(asked).into_iter().for_each(|(_, doubt)| *doubt = DOUBT);
    }

    pub fn note(&self, asked: Asked, headers: &[Option<Header>]) {
        let (mut known, columns) = (self.0.lock(), weight(&asked, headers));
        if let Some((_, doubt)) = known.answers.get_mut(&asked).filter(|it| it.0 == headers) {
            *doubt = doubt.saturating_sub(1);
            return;
        }
        if let Some((old, _)) = known.answers.remove(&asked) {
            known.columns -= weight(&asked, &old);
        }
        if columns <= MOST_COLUMNS / 16 && headers.iter().flatten().all(|it| it.fleet.is_none()) {
            if known.columns + columns > MOST_COLUMNS {
                *known = Known::default();
            }
            known.answers.insert(asked, (headers.into(), DOUBT));
            known.columns += columns;
        }
    }
}
