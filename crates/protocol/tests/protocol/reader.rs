//! A client without a network: it takes the frames of one response, and says what it verified.

use std::collections::BTreeMap;

use guildhall_protocol::verify::*;
use guildhall_protocol::*;
use serde::Serialize;
use serde_json::{Value, json};

#[derive(Clone)]
pub struct Reader {
    pub chain: Chain,
    request: Request,
    known: Vec<Head>,
    followers: BTreeMap<StreamId, Follower>,
}

impl Reader {
    pub fn new(chain: Chain, request: Request, known: Vec<Head>) -> Self {
        Self { chain, request, known, followers: BTreeMap::new() }
    }

    pub fn read(&mut self, bytes: &[u8]) -> Result<Value, Lie> {
        let verifier = Verifier { chain: &self.chain, authors: &CheckAll };
        match (&self.request, decode(bytes)?) {
            (_, Frame::Chain(part)) => {
                if let Some(longer) = self.chain.merged(part.skipped, &part.records)? {
                    self.chain = longer;
                }
                Ok(json!({ "tenure": self.chain.current().number }))
            }
            (_, Frame::Tail(frame)) => {
                let head = frame.statement.value.heads.first();
                let follower = head.and_then(|head| self.followers.get_mut(&head.stream));
                let follower = follower.ok_or(Lie::Shape)?;
                let frame = SignedFrame::check_all(verifier, vec![frame]).remove(0)?;
                let update = follower.advance(verifier, &frame)?;
                Ok(json!({
                    "time": update.time(),
                    "head": follower.head(),
                    "members": follower.tip().roots().members,
                    "settings": plain(follower.settings()),
                    "commits": commits(update.commits()),
                }))
            }
            (Request::Submit(submit), Frame::Verdicts(statement)) => {
                let verdicts = verifier.verdicts(submit, &statement)?;
                let results = verdicts.results().iter().map(|result| match result {
                    Ok(receipt) => {
                        let head = receipt.header().head();
                        json!({ "receipt": guildhall_protocol::Head { position: receipt.position(), ..head } })
                    }
                    Err(refusal) => json!({ "refused": refusal }),
                });
                Ok(json!({ "time": verdicts.time(), "results": results.collect::<Value>() }))
            }
            (Request::Ask(ask), Frame::Verdicts(statement))
                if matches!(statement.value.verdicts[..], [Verdict::Preview(_), ..]) =>
            {
                let it = verifier.preview(&ask.value, &statement)?;
                Ok(json!({ "name": it.name, "topic": it.topic, "members": it.members }))
            }
            (Request::Ask(ask), Frame::Verdicts(statement))
                if matches!(statement.value.verdicts[..], [Verdict::Own(_), ..]) =>
            {
                Ok(json!({ "own": verifier.own(&ask.value, &statement)? }))
            }
            (Request::Ask(ask), Frame::Verdicts(statement))
                if matches!(statement.value.verdicts[..], [Verdict::Offers(_), ..]) =>
            {
                let page = verifier.offers(&ask.value, &statement)?;
                Ok(json!({ "offers": page.offers(), "next": page.next() }))
            }
            (Request::Ask(ask), Frame::Verdicts(statement))
                if matches!(statement.value.verdicts[..], [Verdict::Seal(_), ..]) =>
            {
                Ok(json!({ "sealed": verifier.seal_entry(&ask.value, &statement)?.is_some() }))
            }
            (Request::Ask(ask), Frame::Verdicts(statement))
                if ask.value.operation == Operation::Heads
                    && statement.value.verdicts.is_empty() =>
            {
                let time = verifier.heads(&ask.value, &statement)?;
                Ok(json!({ "time": time, "heads": statement.value.heads }))
            }
            (Request::Ask(ask), Frame::Verdicts(statement)) => {
                let (verdict, time) = verifier.verdict(&ask.value, &statement)?;
                Ok(json!({ "time": time, "verdict": verdict }))
            }
            (Request::Ask(ask), Frame::Snapshot { statement, streams }) => {
                let snapshot = verifier.snapshot(&ask.value, &self.known, statement, &streams)?;
                if let Operation::Open(Open { tail: Some(mode), .. }) = ask.value.operation {
                    let follow = |stream| (VerifiedStream::id(stream), Follower::new(stream, mode));
                    self.followers = snapshot.streams().iter().map(follow).collect();
                }
                Ok(json!({
                    "time": snapshot.time(),
                    "refusals": snapshot.refusals().collect::<Vec<_>>(),
                    "streams": snapshot.streams().iter().map(stream).collect::<Value>(),
                }))
            }
            (Request::Ask(ask), frame @ Frame::Listing { .. }) => {
                let listing = verifier.listing(&ask.value, &frame)?;
                let rows = match listing.rows() {
                    Rows::Roster(rows) => plain(rows),
                    Rows::Bans(rows) => plain(rows),
                    Rows::Invites(rows) => plain(rows),
                    Rows::Channels(rows) => plain(rows),
                    Rows::Timeouts(rows) => plain(rows),
                };
                Ok(json!({ "head": listing.head(), "rows": rows, "next": listing.next() }))
            }
            _ => Err(Lie::Shape),
        }
    }
}

fn stream(stream: &VerifiedStream) -> Value {
    json!({
        "head": stream.signed_head(),
        "members": stream.tip().roots().members,
        "settings": plain(stream.settings()),
        "member": plain(stream.stored_member()),
        "rows": plain(&stream.rows()),
        "edits": stream.tip().edits(),
        "seal": stream.seal().map(Commit::position),
        "page": commits(stream.page()),
    })
}

fn commits(commits: &[Commit]) -> Value {
    let one = |commit: &Commit| {
        json!({
            "position": commit.position(),
            "id": commit.id(),
            "author": commit.entry().map(|entry| entry.author),
            "content": commit.entry().map(|entry| plain(&entry.content)),
        })
    };
    commits.iter().map(one).collect()
}

/// `value` as the vectors show it: bytes in hexadecimal, and numbers from 2^53 up as strings.
pub fn plain(value: &impl Serialize) -> Value {
    struct Readable;
    impl serde_json::ser::Formatter for Readable {
        fn write_byte_array<W>(&mut self, out: &mut W, bytes: &[u8]) -> std::io::Result<()>
        where
            W: ?Sized + std::io::Write,
        {
            write!(out, "\"{}\"", hex::encode(bytes))
        }

        fn write_u64<W>(&mut self, out: &mut W, number: u64) -> std::io::Result<()>
        where
            W: ?Sized + std::io::Write,
        {
            if number >> 53 == 0 { write!(out, "{number}") } else { write!(out, "\"{number}\"") }
        }
    }
    let mut text = Vec::new();
    value.serialize(&mut serde_json::Serializer::with_formatter(&mut text, Readable)).unwrap();
    let mut value = serde_json::from_slice(&text).unwrap();
    spell_salts(&mut value);
    value
}

fn spell_salts(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(spell_salts),
        Value::Object(fields) => {
            for (name, field) in fields {
                match name.as_str() {
                    "salt" | "Salt" | "nonce" | "secret" | "Attest" if field.is_array() => {
                        let bytes: Vec<u8> = serde_json::from_value(field.take()).unwrap();
                        *field = hex::encode(bytes).into();
                    }
                    _ => spell_salts(field),
                }
            }
        }
        _ => {}
    }
}

/// The name that `docs/spec/protocol.md` gives a failure.
pub fn name_of(lie: &Lie) -> String {
    match lie {
        _ if lie.is_later() => "Later".into(),
        Lie::Chain(error) => format!("Chain.{}", variant(error)),
        Lie::Link(fault) => format!("Link.{}", variant(fault)),
        other => variant(other),
    }
}

pub fn variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
