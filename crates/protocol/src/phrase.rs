//! The recovery phrase: twelve words of BIP-39's English list, from which a user's keys follow.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use bip39::{Language, Mnemonic};

use crate::{SecretKey, Tag, hash};

const WORDS: usize = 12;
/// No two words of the list share so many first letters, and people often write down no more.
const PREFIX_LETTERS: usize = 4;
/// A soft hyphen, and the joiners that have no width.
const UNSEEN: [char; 4] = ['\u{ad}', '\u{200c}', '\u{200d}', '\u{2060}'];

/// Whoever has it is the user, for good. It is displayed as its words.
#[derive(Clone, PartialEq, Eq)]
pub struct Phrase([u8; 16]);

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
        Self(random)
    }

    /// Whether the user's first key is older than the phrase, so that only their home can bring it back.
    pub fn is_added(&self) -> bool {
        self.0[15] & 1 == 1
    }

    /// The recovery key.
    pub fn recovery(&self) -> SecretKey {
        SecretKey::from_seed(hash(Tag::RecoverySeed, &self.0).0)
    }

    /// The signing key with that number. All devices that hold the phrase thus make the same one.
    pub(crate) fn signing(&self, number: u32) -> SecretKey {
        SecretKey::from_seed(hash(Tag::SigningSeed, &(self.0, number)).0)
    }
}

/// Takes any case and width, any marks or numbers between the words, and words cut after four letters.
impl FromStr for Phrase {
    type Err = PhraseError;

    fn from_str(text: &str) -> Result<Self, PhraseError> {
        let mut text = Cow::from(text);
        Mnemonic::normalize_utf8_cow(&mut text);
        let text = text.replace(UNSEEN, "").to_ascii_lowercase();
        let typed = || text.split(|it: char| !it.is_ascii_lowercase()).filter(|it| !it.is_empty());
        if typed().count() != WORDS {
            return Err(PhraseError::Count(typed().count()));
        }
        let complete = |(typed, place): (&str, usize)| {
            let is_meant = |word: &&str| {
                *word == typed || typed.len() >= PREFIX_LETTERS && word.starts_with(typed)
            };
            let mut list = Language::English.word_list().iter().copied();
            list.find(is_meant).ok_or(PhraseError::Word(place))
        };
        let words = typed().zip(1..).map(complete).collect::<Result<Vec<_>, _>>()?;
        let mnemonic = Mnemonic::parse_in_normalized(Language::English, &words.join(" "));
        let (entropy, _) = mnemonic.or(Err(PhraseError::Checksum))?.to_entropy_array();
        Ok(Self(std::array::from_fn(|index| entropy[index])))
    }
}

impl fmt::Display for Phrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Mnemonic::from_entropy(&self.0).expect("16 bytes are twelve words").fmt(formatter)
    }
}

impl fmt::Debug for Phrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Phrase({:?})", self.recovery().public())
    }
}
