//! Finds the one group, circle, user or invite that a person means.

use std::fmt::Display;

use unicode_normalization::UnicodeNormalization;

use crate::failure::{Failure, Outcome};
use crate::output::quoted;

/// A shorter prefix would too often be an ordinary word, or a slip.
const PREFIX_DIGITS_MIN: usize = 4;
/// How many digits of an id are shown to people.
pub const SHORT_DIGITS: usize = 8;
const MATCHES_SHOWN_MAX: usize = 8;

/// A search through candidates, in constant memory.
///
/// Anyone can take any name, also one that looks like another's id. So a name never wins over a
/// prefix or the other way round: two matches of any kind are an error. Only a whole id is
/// beyond doubt.
pub struct Search<'a, Id> {
    kind: &'static str,
    wanted: &'a str,
    folded: String,
    matches: Vec<(Id, String)>,
    count: usize,
}

impl<'a, Id: Display> Search<'a, Id> {
    /// Starts looking for a `kind` of thing.
    pub fn new(kind: &'static str, wanted: &'a str) -> Self {
        Self { kind, wanted, folded: fold(wanted), matches: Vec::new(), count: 0 }
    }

    /// Considers one candidate.
    pub fn offer(&mut self, id: Id, name: &str) {
        let is_whole_id = self.folded.parse::<guildhall_protocol::Hash>().is_ok();
        let by_name = !is_whole_id && !name.is_empty() && fold(name) == self.folded;
        let by_id =
            || self.folded.len() >= PREFIX_DIGITS_MIN && id.to_string().starts_with(&self.folded);
        if by_name || by_id() {
            self.count += 1;
            if self.matches.len() < MATCHES_SHOWN_MAX {
                self.matches.push((id, name.into()));
            }
        }
    }

    /// The one match. `list` is the command that shows what there is.
    pub fn finish(mut self, list: &str) -> Outcome<Id> {
        let (kind, wanted, count) = (self.kind, quoted(self.wanted), self.count);
        match count {
            1 => Ok(self.matches.remove(0).0),
            0 => Err(Failure::usage(format_args!("no {kind} has the name or id {wanted}")).next(
                format_args!(
                    "see `guildhall {list}`; an id needs {PREFIX_DIGITS_MIN} digits or more"
                ),
            )),
            _ => {
                let rows = self.matches.iter().map(|(id, name)| format!("\n{id} {}", quoted(name)));
                let rows: String = rows.collect();
                Err(Failure::usage(format_args!("{wanted} fits {count} {kind}s:{rows}"))
                    .next("give the id of the one you mean"))
            }
        }
    }
}

/// Ignores case, outer spaces, and whether an accent is typed with its letter or after it.
fn fold(name: &str) -> String {
    name.trim().nfc().collect::<String>().to_lowercase()
}

/// The start of an id.
pub fn short(id: impl Display) -> String {
    format!("{id:.SHORT_DIGITS$}")
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::PublicKey;

    use super::*;

    const ADA: PublicKey = PublicKey([0xab; 32]);
    const OTHER: PublicKey = PublicKey([0xcd; 32]);

    fn find(wanted: &str, other_name: &str) -> Result<PublicKey, String> {
        let mut search = Search::new("user", wanted);
        search.offer(ADA, "Åda");
        search.offer(OTHER, other_name);
        search.finish("roster").map_err(|failure| failure.cause)
    }

    #[test]
    fn finds_by_name_in_any_case_or_by_prefix() {
        assert_eq!(find(" a\u{30a}DA ", "x"), Ok(ADA));
        assert_eq!(find("ABAB", "x"), Ok(ADA));
        assert!(find("aba", "x").unwrap_err().starts_with("no user"));
        assert!(find("", "").unwrap_err().starts_with("no user"));
    }

    #[test]
    fn a_name_cannot_pass_for_someone_else() {
        assert!(find("åda", "åda").unwrap_err().contains("fits 2 users"));
        assert!(find("abab", "abab").unwrap_err().contains("fits 2 users"));
        assert_eq!(find(&ADA.to_string(), &ADA.to_string()), Ok(ADA));
    }
}
