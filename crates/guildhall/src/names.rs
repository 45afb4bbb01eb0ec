//! Finds the one group, circle, user or invite that a person means.

use std::fmt::Display;

use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

use crate::failure::{Failure, Outcome};
use crate::output::quoted;

/// A shorter prefix would too often be an ordinary word, or a slip.
const PREFIX_DIGITS_MIN: usize = 4;
/// A shorter one that reads as a name, such as "Ebba", may by chance begin a stranger's key.
const WORD_DIGITS_MIN: usize = 6;
/// How many digits of an id are shown to people.
pub const SHORT_DIGITS: usize = 8;
const MATCHES_SHOWN_MAX: usize = 8;

/// A search through candidates, in constant memory.
///
/// Anyone can take any name, also one that looks like another's name or id. So a name never wins
/// over a prefix, nor an exact name over one that only looks like it: two matches of any kind are
/// an error. Only a whole id is beyond doubt.
pub struct Search<'a, Id> {
    kind: &'static str,
    wanted: &'a str,
    folded: String,
    looks: Looks,
    matches: Vec<(Id, String)>,
    count: usize,
    /// Whether any match is more than a lookalike.
    is_named: bool,
}

impl<'a, Id: Display + PartialEq> Search<'a, Id> {
    /// Starts looking for a `kind` of thing.
    pub fn new(kind: &'static str, wanted: &'a str) -> Self {
        let (folded, looks) = (fold(wanted), Looks::of(wanted));
        Self { kind, wanted, folded, looks, matches: Vec::new(), count: 0, is_named: false }
    }

    /// Considers one candidate. One that comes again, by any name, is still one match.
    pub fn offer(&mut self, id: Id, name: &str) {
        let is_whole_id = self.folded.parse::<guildhall_protocol::Hash>().is_ok();
        let has_name = !is_whole_id && !name.is_empty();
        let by_id =
            self.folded.len() >= PREFIX_DIGITS_MIN && id.to_string().starts_with(&self.folded);
        let is_named = has_name && fold(name) == self.folded || by_id && !is_word(self.wanted);
        if is_named || by_id || has_name && self.looks.resemble(&Looks::of(name)) {
            self.is_named |= is_named;
            if self.matches.iter().any(|(known, _)| *known == id) {
                return;
            }
            self.count += 1;
            if self.matches.len() < MATCHES_SHOWN_MAX {
                self.matches.push((id, name.into()));
            }
        }
    }

    /// The one match. `list` is the command that shows what there is.
    pub fn finish(self, list: &str) -> Outcome<Id> {
        self.finish_with_name(list).map(|(id, _)| id)
    }

    /// As [`Search::finish`], with the match's own name.
    pub fn finish_with_name(mut self, list: &str) -> Outcome<(Id, String)> {
        let (kind, wanted, count) = (self.kind, quoted(self.wanted), self.count);
        let rows = self.matches.iter().map(|(id, name)| format!("\n{id} {}", quoted(name)));
        let rows: String = rows.collect();
        let cause = match count {
            0 => {
                let cause = format!("no {kind} in `guildhall {list}` has the name or id {wanted}");
                let step = format!(
                    "give a name from there, or {PREFIX_DIGITS_MIN} digits or more of an id"
                );
                return Err(Failure::usage(cause).next(match kind {
                    "invite" => step + "; one that is gone goes by its link, or its whole id from `guildhall history`",
                    "member" => step + "; one who has left goes by their whole key, from `guildhall history`",
                    _ => step,
                }));
            }
            1 if self.is_named => return Ok(self.matches.remove(0)),
            // The one that was meant may have left, and this may be someone else.
            1 if self.matches[0].0.to_string().starts_with(&self.folded) => {
                format!("no {kind} has the name {wanted}, but one has an id that begins so:{rows}")
            }
            1 => format!("no {kind} has the name {wanted}, but one has a name like it:{rows}"),
            _ => format!("{wanted} fits {count} {kind}s:{rows}"),
        };
        Err(Failure::usage(cause).next("give the id of the one you mean"))
    }
}

/// Whether it is short, and has only letters or has a capital, as no printed id does.
fn is_word(text: &str) -> bool {
    text.trim().len() < WORD_DIGITS_MIN
        && (!text.contains(char::is_numeric) || text.contains(char::is_uppercase))
}

/// Ignores case, outer spaces, and whether an accent is typed with its letter or after it.
fn fold(name: &str) -> String {
    name.trim().nfc().collect::<String>().to_lowercase()
}

/// What a name can be taken for, by the skeletons of Unicode's TR39, in any letter case.
struct Looks {
    /// A letter and its capital may resemble different letters: Greek ν is like v, and Ν like N.
    /// So one skeleton is of the name with case ignored first, and one with case ignored last.
    skeletons: [String; 2],
    /// A right-to-left override can show the letters in another order.
    is_reordered: bool,
}

impl Looks {
    fn of(name: &str) -> Self {
        // The skeleton drops the other invisible characters. U+2800 is the blank Braille cell.
        let is_blank = |c: &char| c.is_whitespace() || c.is_control() || *c == '\u{2800}';
        let shape = |text: &str| skeleton(text).collect::<String>();
        let caseless = |text: &str| shape(&shape(&text.to_uppercase()).to_lowercase());
        let visible: String = name.chars().filter(|c| !is_blank(c)).collect();
        let plain: String = visible.nfkc().filter(|c| !is_blank(c)).collect();
        let skeletons = [caseless(&plain), caseless(&shape(&visible).nfkc().collect::<String>())];
        Self { skeletons, is_reordered: name.contains('\u{202e}') }
    }

    fn resemble(&self, other: &Self) -> bool {
        let sorted = |text: &str| {
            let mut letters: Vec<char> = text.chars().collect();
            letters.sort_unstable();
            letters
        };
        let alike = |ours: &str, theirs: &str| {
            ours == theirs || other.is_reordered && sorted(ours) == sorted(theirs)
        };
        self.skeletons.iter().any(|ours| other.skeletons.iter().any(|theirs| alike(ours, theirs)))
    }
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
        assert_eq!(find("ABABAB", "x"), Ok(ADA));
        assert!(find("aba", "x").unwrap_err().starts_with("no user"));
        assert!(find("", "").unwrap_err().starts_with("no user"));
    }

    #[test]
    fn a_name_that_nobody_has_is_not_taken_for_the_start_of_a_key() {
        for name in ["Abab", "abab", "ABABA"] {
            assert!(find(name, "x").unwrap_err().contains(&ADA.to_string()), "{name}");
        }
        for (wanted, is_chosen) in [("b0b0", true), ("B0b0", false)] {
            let mut search = Search::new("user", wanted);
            search.offer(PublicKey([0xb0; 32]), "x");
            assert_eq!(search.finish("roster").is_ok(), is_chosen);
        }
    }

    fn find_among(wanted: &str, names: [&str; 2]) -> Result<PublicKey, String> {
        let mut search = Search::new("user", wanted);
        search.offer(ADA, names[0]);
        search.offer(OTHER, names[1]);
        search.finish("roster").map_err(|failure| failure.cause)
    }

    #[test]
    fn names_that_look_alike_are_ambiguous() {
        let twins = [
            ("Mark", "M\u{430}rk"),
            ("Mark", "\u{41c}ark"),
            ("mark", "rnark"),
            ("Mark", "Ma\u{200b}rk"),
            ("Mark", "Mark\u{fe0f}\u{3164}"),
            ("Mark", "Ma\u{200a}rk\u{2800}"),
            ("Mark", "\u{ff2d}\u{1d5ba}rk"),
            ("Mark", "\u{202e}kraM"),
            ("Ian", "lan"),
            ("Eve", "E\u{3bd}e"),
            ("Nora", "\u{39d}0ra"),
            ("Weiß", "WEISS"),
        ];
        for (name, twin) in twins {
            for wanted in [name.to_owned(), name.to_lowercase()] {
                let error = find_among(&wanted, [name, twin]).unwrap_err();
                assert!(error.contains("fits 2 users"), "{twin}: {error}");
            }
        }
    }

    #[test]
    fn a_lookalike_alone_is_shown_and_not_chosen() {
        let error = find("Mark", "M\u{430}rk").unwrap_err();
        assert!(error.contains("a name like it") && error.contains(&OTHER.to_string()), "{error}");
    }

    #[test]
    fn names_that_differ_to_the_eye_stay_apart() {
        for names in [["Mark", "Marc"], ["Rene", "René"], ["Mark", "Марк"], ["名前", "名字"]]
        {
            assert_eq!(find_among(names[0], names), Ok(ADA));
            assert_eq!(find_among(names[1], names), Ok(OTHER));
        }
    }

    #[test]
    fn a_name_cannot_pass_for_someone_else() {
        assert!(find("åda", "åda").unwrap_err().contains("fits 2 users"));
        assert!(find("abab", "abab").unwrap_err().contains("fits 2 users"));
        assert_eq!(find(&ADA.to_string(), &ADA.to_string()), Ok(ADA));
    }
}
