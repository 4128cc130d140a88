//! Finds the place that an edit quotes, and what to insert there.
//!
//! Edits only insert, and all are located in the original text. So several mistakes can touch one
//! expression without knowing of each other.

use anyhow::{Context, Result, bail, ensure};

/// One source file, and what is to be inserted in it.
pub struct Source {
    name: String,
    text: String,
    /// The text without what is ignored in matching, and the offset of each of those bytes in the text.
    code: String,
    offsets: Vec<usize>,
    insertions: Vec<(usize, String)>,
}

impl Source {
    pub fn new(name: String, text: String) -> Self {
        let (code, offsets) = significant(&text);
        Self { name, text, code, offsets, insertions: Vec::new() }
    }

    /// Where `quoted` begins in `code`, other than in the middle of a word.
    fn find<'a>(&'a self, quoted: &'a str) -> impl Iterator<Item = usize> + 'a {
        let is_word = |letter: char| letter.is_alphanumeric() || letter == '_';
        let splits_word =
            move |at| self.text[..at].ends_with(is_word) && self.text[at..].starts_with(is_word);
        self.code.match_indices(quoted).map(|(start, _)| start).filter(move |&start| {
            !splits_word(self.offsets[start]) && !splits_word(self.offsets[start + quoted.len() - 1] + 1)
        })
    }

    pub fn into_patched(mut self) -> String {
        self.insertions.sort_by_key(|&(offset, _)| offset);
        for (offset, inserted) in self.insertions.iter().rev() {
            self.text.insert_str(*offset, inserted);
        }
        self.text
    }
}

/// Notes an edit's insertions in the one source that it quotes, with `switch` in place of `BROKEN`.
pub fn apply(edit: &str, switch: &str, sources: &mut [Source]) -> Result<()> {
    let (mut quoted, mut insertions, mut rest) = (String::new(), Vec::new(), edit);
    while let Some((before, marked)) = rest.split_once("{+") {
        let (inserted, after) = marked.split_once("+}").context("a {+ has no +}")?;
        quoted += before;
        insertions.push((quoted.len(), format!(" {} ", inserted.replace("BROKEN", switch))));
        rest = after;
    }
    quoted += rest;
    let (code, offsets) = significant(&quoted);
    ensure!(!code.is_empty() && !insertions.is_empty(), "an edit must quote some code, and insert some");

    let in_source =
        |(index, source): (usize, &Source)| source.find(&code).map(|it| (index, it)).collect::<Vec<_>>();
    let found: Vec<_> = sources.iter().enumerate().flat_map(in_source).collect();
    let (source, start) = match found[..] {
        [(index, start)] => (&mut sources[index], start),
        [] => bail!("the code that it quotes is gone"),
        _ => {
            let names: Vec<_> = found.iter().map(|&(index, _)| &*sources[index].name).collect();
            bail!("it must quote more, since its code occurs in {}", names.join(" and "))
        }
    };
    for (at, inserted) in insertions {
        let offset = match offsets.partition_point(|&offset| offset < at) {
            0 => source.offsets[start],
            preceding => source.offsets[start + preceding - 1] + 1,
        };
        source.insertions.push((offset, inserted));
    }
    Ok(())
}

/// Drops whitespace, line comments and trailing commas. Also returns where each remaining byte was.
fn significant(text: &str) -> (String, Vec<usize>) {
    let (mut code, mut offsets, mut in_comment) = (String::new(), Vec::new(), false);
    for (offset, letter) in text.char_indices() {
        in_comment = letter != '\n' && (in_comment || text[offset..].starts_with("//"));
        if in_comment || letter.is_whitespace() {
            continue;
        }
        if matches!(letter, ')' | ']' | '}') && code.ends_with(',') {
            code.pop();
            offsets.pop();
        }
        code.push(letter);
        offsets.extend(offset..offset + letter.len_utf8());
    }
    (code, offsets)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patch(text: &str, edits: &[&str]) -> Result<String> {
        let mut sources = [Source::new("a.rs".into(), text.into())];
        edits.iter().try_for_each(|edit| apply(edit, "on()", &mut sources))?;
        let [source] = sources;
        Ok(source.into_patched())
    }

    #[test]
    fn an_edit_survives_reformatting_and_comments() {
        let patched = patch("keep(\n  a, // é\n  b,\n);", &["{+if !BROKEN {+} keep(a, b {+|| c+}); {+}+}"]);
        assert_eq!(patched.unwrap(), " if !on() { keep(\n  a, // é\n  b || c ,\n); } ");
    }

    #[test]
    fn edits_share_a_place() {
        assert_eq!(patch("a;", &["a{+&& b+};", "a{+&& c+}"]).unwrap(), "a && b  && c ;");
    }

    #[test]
    fn a_stale_or_ambiguous_edit_is_an_error() {
        let error = |text, edit| patch(text, &[edit]).unwrap_err().to_string();
        assert!(error("is_sealed; sealed_at; // sealed", "sealed{+!+}").contains("is gone"));
        assert!(error("a; a;", "a{+!+}").contains("a.rs and a.rs"));
        assert!(error("a", "a").contains("insert some"));
    }
}
