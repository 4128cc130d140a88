//! Which statements are known to find all their tables in the first entry of a search path that has more.
//!
//! Frameworks set `search_path = merchant, public` for every statement, and few of those mean `public`. All merchants have
//! the same tables, so what one has shown of a template is a good guess for the next. A wrong guess costs a second run.

use host::Map;
use parking_lot::Mutex;

/// Beyond this all are forgotten, which costs each a look-up.
const MOST_TEMPLATES: usize = 1 << 16;
/// How often in a row a template that has gone further must stay at home, before that is taken for granted again.
const DOUBT: u8 = 64;

/// By each template's hash, how much doubt is left.
#[derive(Default)]
pub struct Paths(Mutex<Map<u64, u8>>);

impl Paths {
    pub fn stays_at_home(&self, template: u64) -> bool {
        self.0.lock().get(&template) == Some(&0)
    }

    pub fn note(&self, template: u64, stayed_at_home: bool) {
        let mut known = self.0.lock();
        if known.len() >= MOST_TEMPLATES {
            known.clear();
        }
        let doubt = known.entry(template).or_default();
        *doubt = if stayed_at_home { doubt.saturating_sub(1) } else { DOUBT };
    }
}
