//! Phrases as people type them, and the keys that a phrase and a vault give.

use guildhall_protocol::*;
use serde_json::{Value, json};

use super::encoded;
use crate::authority::key;
use crate::reader::{plain, variant};
use crate::story::hint;

/// One of BIP-39's own vectors, whose bytes are all 0x80.
const WORDS: &str =
    "letter advice cage absurd amount doctor acoustic avoid letter advice cage above";

fn typed() -> Value {
    let each = |write: fn(usize, &str) -> String| {
        String::from_iter((1..).zip(WORDS.split(' ')).map(|(place, word)| write(place, word)))
    };
    let wide = |letter| char::from_u32(letter as u32 + 0xfee0).filter(|_| letter != ' ');
    let words = Vec::from_iter(WORDS.split(' '));
    let row = |at: usize| format!("{}. {}\t{}. {}\n", at + 1, words[at], at + 7, words[at + 6]);
    let columns = String::from_iter((0..6).map(row));
    let home = format!("{}@ember.example:7000", key("ember").public());
    let right = [
        format!("Guildhall recovery phrase, 8 Jan 2027\r\n\r\n{WORDS}\r\n{home}\r\n"),
        format!("Phrase: {WORDS}\nHome: https://ember.example/"),
        format!("Secret phrase:\n{columns}\nHome:\n{home}"),
        columns,
        WORDS.to_owned(),
        format!("\u{feff}  {}\r\n", WORDS.to_uppercase()),
        format!("“Letter{}.”", &WORDS[6..]),
        each(|place, word| format!("{place}. {word}\r\n")),
        each(|place, word| format!("{place}){word}")),
        each(|_, word| format!("{word},\t")),
        each(|_, word| format!("{word:.4}-")),
        each(|_, word| format!("{word}\u{a0}")),
        WORDS.replace("acoustic", "acous\u{ad}tic"),
        WORDS.chars().map(|letter| wide(letter).unwrap_or('\u{3000}')).collect(),
    ];
    let wrong = [
        (String::new(), PhraseError::Count(0)),
        (WORDS[7..].to_owned(), PhraseError::Count(11)),
        (format!("{WORDS} {WORDS}"), PhraseError::Count(24)),
        (format!("phrase\n{WORDS}"), PhraseError::Count(13)),
        (WORDS.replace("doctor", "docter"), PhraseError::Word(6)),
        (WORDS.replace("doctor", "doc"), PhraseError::Word(6)),
        (WORDS.replace("amount doctor", "doctor amount"), PhraseError::Checksum),
    ];
    let vector = |(text, error): (String, Option<PhraseError>)| {
        let words = text.parse::<Phrase>().map(|phrase| phrase.to_string());
        assert_eq!(words, error.map_or(Ok(WORDS.to_owned()), Err), "{text:?}");
        json!({ "text": text, "words": words.ok(), "error": error.map(|it| it.to_string()) })
    };
    let wrong = wrong.map(|(text, error)| (text, Some(error)));
    right.map(|text| (text, None)).into_iter().chain(wrong).map(vector).collect()
}

fn restored() -> Value {
    let new = Keyring::generate([0x80; 16]);
    let earlier = Keyring::from(key("ada")).with_recovery([7; 16]).unwrap();
    let unbound = Keyring::restore(&WORDS.parse().unwrap(), None).unwrap();
    let note = |byte| Note::Group { id: GroupId([byte; 32]), hints: vec![hint()] };
    let replaced = |keyring: &Keyring| {
        let mut vault = keyring.replacement(2).unwrap().vault([note(2)]).unwrap();
        vault.notes.extend(keyring.vault([note(1)]).unwrap().notes.pop());
        vault.notes.push(Sealed { number: Some(0), bytes: "a thief's noise".into() });
        vault
    };
    let mut raised = replaced(&new);
    raised.certificate.number = u32::MAX;
    let cases = [
        ("a new user with no home", &new, None, Ok(0)),
        ("a new user", &new, new.vault([note(1)]), Ok(0)),
        ("a new user's later key", &new, Some(replaced(&new)), Ok(3)),
        ("a user of 0.6.0 with no home", &unbound, None, Ok(0)),
        ("a later key of a user of 0.6.0", &unbound, Some(replaced(&unbound)), Ok(3)),
        ("an earlier user's later key", &earlier, Some(replaced(&earlier)), Ok(3)),
        ("an earlier user with no home", &earlier, None, Err(KeyError::NeedsHome)),
        ("another user's vault", &new, Some(replaced(&earlier)), Err(KeyError::NoAccount)),
        ("a number that the home has raised", &new, Some(raised), Err(KeyError::NoAccount)),
    ];
    let vectors = cases.map(|(name, made, vault, number)| {
        let phrase = made.phrase().unwrap();
        let restored = Keyring::restore(phrase, vault.as_ref());
        let found = restored.clone().map(|it| (it.user(), it.keys().number));
        assert_eq!(found, number.map(|number| (made.user(), number)), "{name}");
        let keyring = restored.as_ref().ok();
        json!({
            "name": name, "phrase": phrase.to_string(), "vault": vault.as_ref().map(encoded),
            "failure": number.err().as_ref().map(variant), "keyring": keyring.map(encoded),
            "keys": keyring.map(|it| plain(&it.keys())),
            "notes": keyring.zip(vault.as_ref()).map(|(it, vault)| plain(&it.open(vault))),
        })
    });
    vectors.into_iter().collect()
}

pub fn all() -> Value {
    let (keys, group) = (Keyring::generate([0x80; 16]), GroupId([1; 32]));
    let bound = json!({
        "phrase": keys.phrase().unwrap().to_string(), "home": encoded(&hint()), "group": group,
        "settled": encoded(&keys.at_home(Some(&hint())).unwrap()),
        "homeless": encoded(&keys.home_proof(None, group).unwrap().unwrap()),
        "residence": encoded(&keys.residence(7, Some(hint())).unwrap()),
    });
    json!({ "bound": bound, "typed": typed(), "restored": restored() })
}
