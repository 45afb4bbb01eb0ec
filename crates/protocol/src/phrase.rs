//! The recovery phrase: twelve words of BIP-39's English list, from which a user's keys follow.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use bip39::{Language, Mnemonic};

use crate::{Binding, SecretKey, Tag, hash};

const WORDS: usize = 12;
/// No two words of the list share so many first letters, and people often write down no more.
const PREFIX_LETTERS: usize = 4;
/// A soft hyphen, and the joiners that have no width.
const UNSEEN: [char; 4] = ['\u{ad}', '\u{200c}', '\u{200d}', '\u{2060}'];

/// Whoever has it is the user, for good. It is displayed as its words.
#[derive(Clone, PartialEq, Eq)]
pub struct Phrase {
    bytes: [u8; 16],
    /// Whether the user's id is [bound](crate::Binding). The last bit of the checksum is then flipped.
    is_bound: bool,
}

/// Text that is no phrase. No message repeats any of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PhraseError {
    /// How many words it has.
    #[error("a recovery phrase has {WORDS} words, and this has {0}")]
    Count(usize),
    /// Counted from 1.
    #[error("word {0} is not one that a recovery phrase can have; check its spelling")]
    Word(usize),
    /// The words do not belong together.
    #[error("a word of the recovery phrase is wrong, or two have changed places")]
    Checksum,
}

impl Phrase {
    /// Its last bit says whether it `is_added` to a first key that does not follow from it.
    pub(crate) fn new(mut random: [u8; 16], is_added: bool) -> Self {
        random[15] = random[15] & !1 | u8::from(is_added);
        Self { bytes: random, is_bound: !is_added }
    }

    /// Whether the user's first key is older than the phrase, so that only their home can bring it back.
    pub fn is_added(&self) -> bool {
        self.bytes[15] & 1 == 1
    }

    /// The recovery key.
    pub fn recovery(&self) -> SecretKey {
        SecretKey::from_seed(hash(Tag::RecoverySeed, &self.bytes).0)
    }

    /// The signing key with that number. All devices that hold the phrase thus make the same one.
    pub(crate) fn signing(&self, number: u32) -> SecretKey {
        SecretKey::from_seed(hash(Tag::SigningSeed, &(self.bytes, number)).0)
    }

    /// The key that names a bound id's home.
    pub(crate) fn namer(&self) -> SecretKey {
        SecretKey::from_seed(hash(Tag::NamerSeed, &self.bytes).0)
    }

    /// The first key, unless the phrase was added to it, and what its id is made of if that is bound.
    pub(crate) fn first(&self) -> Option<(SecretKey, Option<Binding>)> {
        if !self.is_bound {
            return (!self.is_added()).then(|| (self.signing(0), None));
        }
        let secret = hash(Tag::SigningSeed, &(self.bytes, 0u32, true));
        let (binding, scalar) =
            Binding::new(secret, self.recovery().public(), self.namer().public());
        Some((SecretKey::from_scalar(scalar), Some(binding)))
    }

    fn of(words: &[&str], is_bound: bool) -> Option<Self> {
        let mnemonic = Mnemonic::parse_in_normalized(Language::English, &words.join(" ")).ok()?;
        let (entropy, _) = mnemonic.to_entropy_array();
        let phrase = Self { bytes: std::array::from_fn(|index| entropy[index]), is_bound };
        Some(phrase).filter(|it| !(is_bound && it.is_added()))
    }
}

/// Changes the last word for its neighbour in the list, which differs in the checksum's last bit.
fn flip(words: &mut [&'static str]) {
    let (list, last) = (Language::English.word_list(), &mut words[WORDS - 1]);
    *last = list[usize::from(Language::English.find_word(last).expect("it is of the list")) ^ 1];
}

fn runs(text: &str, of: fn(&char) -> bool) -> impl Iterator<Item = &str> {
    text.split(move |it| !of(&it)).filter(|run| !run.is_empty())
}

fn complete(typed: &str) -> Option<&'static str> {
    let is_meant =
        |word: &&str| *word == typed || typed.len() >= PREFIX_LETTERS && word.starts_with(typed);
    Language::English.word_list().iter().copied().find(is_meant)
}

/// Without labels that end in a colon, and then without lines such as a title or an address.
fn without_notes(text: &str) -> String {
    let is_of_phrase = |line: &&str| {
        let mut words = runs(line, char::is_ascii_lowercase).peekable();
        words.peek().is_some() && words.all(|word| complete(word).is_some())
    };
    let lines = text.split(['\r', '\n']).filter_map(|line| line.rsplit(':').next());
    Vec::from_iter(lines.filter(is_of_phrase)).join("\n")
}

/// Takes any case and width, any marks or numbers between the words, words cut after four letters,
/// and notes on other lines.
impl FromStr for Phrase {
    type Err = PhraseError;

    fn from_str(text: &str) -> Result<Self, PhraseError> {
        let mut text = Cow::from(text);
        Mnemonic::normalize_utf8_cow(&mut text);
        let text = text.replace(UNSEEN, "").to_ascii_lowercase();
        let count = runs(&text, char::is_ascii_lowercase).count();
        let text = if count > WORDS { without_notes(&text) } else { text };
        let mut typed = Vec::from_iter(runs(&text, char::is_ascii_lowercase));
        if typed.len() != WORDS {
            return Err(PhraseError::Count(count));
        }
        // Words in columns are numbered in another order than they are read in.
        let numbers = Vec::from_iter(runs(&text, char::is_ascii_digit).map(str::parse));
        let numbered = |place| Some(typed[numbers.iter().position(|it| *it == Ok(place))?]);
        if numbers.len() == WORDS {
            typed = Option::from_iter((1..=WORDS).map(numbered)).unwrap_or(typed);
        }
        let word = |(typed, place)| complete(typed).ok_or(PhraseError::Word(place));
        let mut words = typed.into_iter().zip(1..).map(word).collect::<Result<Vec<_>, _>>()?;
        let plain = Self::of(&words, false);
        flip(&mut words);
        plain.or_else(|| Self::of(&words, true)).ok_or(PhraseError::Checksum)
    }
}

impl fmt::Display for Phrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mnemonic = Mnemonic::from_entropy(&self.bytes).expect("16 bytes are twelve words");
        let mut words = Vec::from_iter(mnemonic.words());
        if self.is_bound {
            flip(&mut words);
        }
        formatter.write_str(&words.join(" "))
    }
}

impl fmt::Debug for Phrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Phrase({:?})", self.recovery().public())
    }
}
