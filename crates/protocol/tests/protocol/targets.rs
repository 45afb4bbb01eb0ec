//! What must hold for any bytes from the network. The mutation tests and the fuzzer share these.

use guildhall_protocol::*;

use crate::reader::Reader;

pub fn statement_of(frame: &mut Frame) -> Option<&mut Signed<Statement>> {
    match frame {
        Frame::Verdicts(statement)
        | Frame::Snapshot { statement, .. }
        | Frame::Listing { statement, .. }
        | Frame::Tail(TailFrame { statement, .. }) => Some(statement),
        _ => None,
    }
}

/// A request that decodes is canonical up to its additions, and all that a server first does with it is safe.
pub fn request(bytes: &[u8]) {
    let Ok(request) = Request::from_bytes(bytes) else { return };
    assert!(bytes.starts_with(&request.to_bytes()));
    let look = |group, Addressed { stream, entry }: &Addressed| {
        entry.claims(group, *stream, &entry.hashes(group, *stream)).for_each(drop);
        if entry.check_form(entry.deadline).is_ok() {
            let slot = Slot::Full { time: 0, entry: entry.clone(), changes: Vec::new() };
            assert_eq!(Slots::from_iter([&slot]).iter().collect::<Vec<_>>(), [Ok(slot)]);
        }
    };
    let within = |want: &Want| {
        let positions = want.window.within(5..9000);
        assert!(5 <= positions.start && positions.start <= positions.end && positions.end <= 9000);
    };
    match request {
        Request::Submit(submit) => submit.entries.iter().for_each(|it| look(submit.group, it)),
        Request::Ask(Signed { value: Ask { group, operation, .. }, .. }) => match operation {
            Operation::Open(open) => {
                open.joins.iter().for_each(|join| look(group, join));
                open.wants.iter().for_each(within);
            }
            Operation::Read(want) => within(&want),
            _ => {}
        },
        Request::Witness { group, chain, .. } => {
            let _ = chain.card.map(|card| card.is_valid());
            let _ = Chain::verify(group, &chain.records);
        }
        _ => {}
    }
}

/// A frame that decodes is canonical, and checking it returns.
pub fn relayed(mut reader: Reader, bytes: &[u8]) {
    if let Ok(frame) = decode::<Frame>(bytes) {
        assert_eq!(encode(&frame), bytes);
    }
    let _ = reader.read(bytes);
}

/// Whatever a tenure signs, the checks behind its signature return.
pub fn signed(mut reader: Reader, bytes: &[u8], tenures: &[SecretKey]) {
    let Ok(mut frame) = decode::<Frame>(bytes) else { return };
    let heads = match &frame {
        Frame::Snapshot { statement, streams } => {
            let head = |(part, signed): (&StreamSnapshot, Head)| {
                part.head.as_ref().map_or(signed, |proof| proof.header.head())
            };
            streams.iter().zip(statement.value.heads.clone()).map(head).collect()
        }
        Frame::Listing { header, .. } => vec![header.head()],
        Frame::Tail(tail) => match tail.steps.last() {
            Some(Step::Skip(Skip { last: Last::Header(header), .. })) => vec![header.head()],
            _ => tail.statement.value.heads.clone(),
        },
        _ => Vec::new(),
    };
    let Some(statement) = statement_of(&mut frame) else { return };
    let Some(key) = tenures.get(statement.value.tenure as usize) else { return };
    *statement = key.sign(Statement { heads, ..statement.value.clone() });
    let _ = reader.read(&encode(&frame));
}

/// Replays packed slots, as a server that imports a stream does.
pub fn replay(chain: &Chain, bytes: &[u8]) {
    let packed = Slots(bytes.to_vec().into());
    let [head, rest] = [packed.slice(0, 2), packed.slice(2, u64::MAX)];
    if packed.iter().all(|slot| slot.is_ok()) {
        assert_eq!([head.0, rest.0].concat(), bytes);
    }
    let mut ledger = Ledger::start(chain.group(), chain.group().stream(), 0);
    let (mut facts, mut owed) = (Vec::new(), Owed::default());
    for (encoded, slot) in packed.encoded().zip(packed.iter()) {
        let named = Slot::purge_of(encoded);
        let Ok(slot) = slot else { return };
        assert_eq!(named.is_some(), slot.entry().is_none());
        let cited = slot
            .entry()
            .and_then(|entry| facts.get(entry.content.cites(ledger.state().jumps())? as usize));
        // Committing first gets past changes that a mutation left stale.
        if let Slot::Full { time, entry, .. } = &slot {
            let (mut writer, tip) = (ledger.clone(), ledger.tip());
            let hashes = entry.hashes(tip.group(), tip.stream());
            let Ok((made, header)) =
                writer.commit(chain, entry.clone(), &hashes, *time, cited.copied())
            else {
                continue;
            };
            let _ = ledger.clone().replay(chain, &slot, cited.copied());
            assert_eq!(ledger.replay(chain, &made, cited.copied()).unwrap().0, header);
            assert_eq!(*ledger.tip().roots(), ledger.state().roots());
        } else if ledger.replay(chain, &slot, None).is_err() {
            return;
        }
        let _ = owed.read(facts.len() as u64, &slot, ledger.state().jumps());
        facts.push(slot.facts());
    }
    let _ = owed.settled();
}

/// A link or a hint that parses survives being printed and parsed again.
pub fn link(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    if let Ok(hint) = text.parse::<Hint>() {
        assert_eq!(hint.to_string().parse(), Ok(hint));
    }
    // A mutation cannot guess the checksum, so the bytes are also tried as a link's body.
    let printed = decode::<InviteLink>(bytes).map(|link| link.to_string()).unwrap_or_default();
    for link in [&*text, &printed].into_iter().filter_map(|text| text.parse::<InviteLink>().ok()) {
        assert_eq!(encode(&link.to_string().parse::<InviteLink>().unwrap()), encode(&link));
    }
}

/// Evidence that decodes is canonical, and checking it returns.
pub fn evidence(bytes: &[u8]) {
    if let Ok(evidence) = decode::<Evidence>(bytes) {
        assert_eq!(encode(&evidence), bytes);
        let _ = evidence.check();
    }
}
