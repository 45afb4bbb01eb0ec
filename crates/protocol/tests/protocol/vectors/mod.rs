//! Makes the files in `vectors/`, and fails if the committed ones differ.

mod encodings;
mod keys;
mod later;
mod released;
mod vouches;

use std::path::Path;

pub use encodings::requests;
use guildhall_protocol::*;
use serde_json::{Value, json};

use crate::authority::*;
use crate::cases::{CASES, Case};
use crate::proofs::{frontier, ids, path, subtrees, user};
use crate::reader::{name_of, plain, variant};
use crate::story::*;
use crate::{continuity, evidence, links, signatures};

fn encoded(value: &impl serde::Serialize) -> String {
    hex::encode(encode(value))
}

fn hashes() -> Value {
    let group = twice_handed_off();
    let (main, circle) = (group.main(), group.circle());
    let entry = |(stream, position, author): (StreamId, usize, &str)| {
        let entry = group.streams[&stream].slots[position].entry().unwrap();
        let hashes = entry.hashes(group.group(), stream);
        json!({
            "group": group.group(), "stream": stream, "entry": encoded(entry),
            "author_seed": key(author), "digest": hashes.digest, "entry_hash": hashes.entry,
            "salt_hash": entry.salt_hash(), "author_hash": hashes.author,
            "invite_seed": matches!(entry.content, Content::Join { .. }).then(|| key("invite")),
        })
    };
    fn tagged<T: Tagged>(name: &str, value: &T) -> Value {
        json!({ "type": name, "tag": T::TAG as u8, "hex": encoded(value), "hash": value.digest() })
    }
    let (empty, state) = (State::default(), group.wide().state());
    let entries = [(main, 0, "olga"), (main, 4, "ada"), (main, 8, "ada"), (circle, 0, "ben")];
    json!({
        "entries": entries.map(entry),
        "values": [
            tagged("Settings", &*empty.settings),
            tagged("Settings", &*state.settings),
            tagged("Roots", &empty.roots()),
            tagged("Roots", &Roots { channels: Hash([1; 32]), ..state.roots() }),
            tagged("Roots", &Roots { citation: 9, ..empty.roots() }),
            tagged("Roots", &Roots { citation: 9, extensions: Hash([2; 32]), ..state.roots() }),
            tagged("Roots", &Roots { timeouts: Hash([3; 32]), ..state.roots() }),
            tagged("Roots", &Roots { preview: Hash([4; 32]), ..state.roots() }),
            tagged("Header", &group.wide().header()),
            tagged("Record", &group.chain.records()[0]),
            tagged("Ask", &group.ask("ada", Operation::Open(Open::default())).value),
            tagged("Statement", &group.statement(None, vec![], vec![]).value),
        ],
    })
}

fn signatures() -> Value {
    let (ada, digest) = (key("ada"), Hash([1; 32]));
    let checks = signatures::odd_claims().into_iter().map(|(name, claim, valid)| {
        let Claim { key, digest, signature } = claim;
        json!({ "name": name, "key": key, "digest": digest, "signature": signature, "valid": valid })
    });
    let signature = ada.sign_digest(&digest);
    json!({
        "signing": [{ "seed": ada, "key": ada.public(), "digest": digest, "signature": signature }],
        "checks": checks.collect::<Value>(),
        "sealing": crate::ordered::vector(),
    })
}

fn trees() -> Value {
    let ids = ids(23);
    let tree = |size| frontier(&ids[..size as usize]);
    let trees = (0..=23).map(
        |size| json!({ "size": size, "peaks": tree(size).peaks(), "root": tree(size).root() }),
    );
    let pairs = [(1, 1), (1, 2), (1, 23), (5, 8), (8, 8), (11, 23), (16, 23), (17, 23), (21, 23)];
    let proofs = pairs.map(|(prefix, size): (u64, u64)| {
        json!({
            "prefix": prefix, "size": size,
            "closing": subtrees(&ids, tree::closing(prefix, size)),
            "fill": subtrees(&ids, tree::cover(prefix, size)),
        })
    });
    let covers =
        [(0, 0), (3, 21), ((1 << 32) - 3, (1 << 33) + 2), (1 << 52, (1 << 52) + (1 << 40) + 1)];
    let covers = covers.map(|(start, end): (u64, u64)| {
        let nodes: Vec<_> = tree::cover(start, end).map(|node| (node.level, node.start)).collect();
        json!({ "start": start, "end": end, "subtrees": nodes })
    });
    json!({ "ids": ids, "trees": trees.collect::<Value>(), "proofs": proofs, "covers": covers })
}

fn maps() -> Value {
    let map = |count: u8| {
        let mut map = MerkleMap::default();
        (0..count).for_each(|index| map.insert(user(index), u64::from(index)));
        map
    };
    let roots = [0, 1, 2, 9].map(
        |count| json!({ "rows": map(count).iter().collect::<Vec<_>>(), "root": map(count).root() }),
    );
    let (nine, last) = (map(9), Hash([0xff; 32]));
    let check = |name: &str, root, proof: MapProof<u64>, first, last, valid| {
        let rows = proof.rows(root, first..=last).ok();
        assert_eq!(rows.is_some(), valid, "{name}");
        json!({ "name": name, "root": root, "proof": encoded(&proof), "first": first, "last": last, "rows": rows })
    };
    let one = |name, proof, index, valid| {
        check(name, nine.root(), proof, path(&user(index)), path(&user(index)), valid)
    };
    let (whole, (page, through)) =
        (nine.prove_from(Hash::ZERO, 99).0, nine.prove_from(Hash::ZERO, 3));
    let all = |name, tokens: &[&[Token<u64>]], valid| {
        check(name, nine.root(), MapProof(tokens.concat()), Hash::ZERO, last, valid)
    };
    let leaves = map(2).iter().map(|(key, value)| Token::Leaf(key, value)).collect::<Vec<_>>();
    let hashes: Vec<_> = map(2).iter().map(|row| hash(Tag::MapLeaf, &row)).collect();
    let swapped = MapProof(vec![Token::Branch, leaves[1].clone(), leaves[0].clone()]);
    let swapped_root = hash(Tag::MapBranch, &(hashes[1], hashes[0]));
    let proofs = [
        check("an empty map", Hash::ZERO, map(0).prove(&user(0)), Hash::ZERO, last, true),
        one("present", nine.prove(&user(3)), 3, true),
        one("absent", nine.prove(&user(20)), 20, true),
        one("more than was asked for", whole.clone(), 3, true),
        one("another key's proof", nine.prove(&user(4)), 3, false),
        check("a page", nine.root(), page.clone(), Hash::ZERO, through, true),
        all("every row", &[&whole.0], true),
        all("a page passed off as all", &[&page.0], false),
        all("a token too many", &[&whole.0, &[Token::Empty]], false),
        all("a token too few", &[&whole.0[..whole.0.len() - 1]], false),
        all("too deep", &[&vec![Token::Branch; 257], &vec![Token::Empty; 258]], false),
        check("leaves outside their regions", swapped_root, swapped, Hash::ZERO, last, false),
    ];
    json!({ "paths": [{ "key": user(0), "path": path(&user(0)) }], "roots": roots, "proofs": proofs })
}

fn chains() -> Value {
    let chain = twice_handed_off().chain;
    let (group, records) = (chain.group(), chain.records());
    let check = |name: &str, group, records: &[Record], failure: Option<&str>| {
        let chain = Chain::verify(group, records);
        let found = chain.clone().err().map(|error| name_of(&error.into()));
        assert_eq!(found.as_deref(), failure, "{name}");
        let chain = chain.ok().map(|it| {
            json!({ "owner": it.owner(), "provisions": it.provisions(), "tenures": it.tenures() })
        });
        json!({ "name": name, "group": group, "records": encoded(&records), "chain": chain, "failure": failure })
    };
    let Record::Genesis(genesis) = &records[0] else { unreachable!() };
    let forged = |name, owner, server| {
        let charter = key(owner).sign(genesis.charter.value.clone());
        let record = Record::Genesis(Genesis::sign(charter, genesis.key, &key(server)));
        check(name, GroupId(record.digest().0), &[record], Some("Chain.Signature"))
    };
    let card = |name: &str, signer, label: &str, valid| {
        let card = key(signer).sign(Card { name: label.into(), ..encodings::card() });
        assert_eq!(card.is_valid(), valid, "{name}");
        json!({ "name": name, "card": encoded(&card), "valid": valid })
    };
    let wrong_start = Some("Chain.Genesis");
    let continued = continuity::chains().into_iter().chain(crate::disputes::chains()).map(
        |(name, records, failure)| check(name, GroupId(records[0].digest().0), &records, failure),
    );
    json!({
        "continued": continued.collect::<Value>(),
        "contests": continuity::contests(),
        "disputes": crate::disputes::vectors(),
        "chains": [
            check("a genesis", group, &records[..1], None),
            check("two handoffs and a new owner", group, records, None),
            check("no records", group, &[], wrong_start),
            check("no genesis", group, &records[1..], wrong_start),
            check("another group", GroupId::ZERO, records, wrong_start),
            forged("a charter not by its owner", "mallory", "server 0"),
            forged("a key not by the server", "olga", "mallory"),
        ],
        "cards": [
            card("by its server", "server 0", "ember", true),
            card("by another key", "mallory", "ember", false),
            card("a name of 33 letters and 66 bytes", "server 0", &"é".repeat(33), false),
        ],
    })
}

fn histories(group: &Authority) -> Value {
    let streams = group.streams.iter().map(|(id, stream)| {
        let ids: Vec<_> = stream.headers.iter().map(Header::id).collect();
        let slots = hex::encode(stream.span(0..stream.size()).slots.0);
        json!({ "stream": id, "slots": slots, "ids": ids, "state": plain(stream.state()) })
    });
    let records = encoded(&group.chain.records());
    json!({ "group": group.group(), "records": records, "streams": streams.collect::<Value>() })
}

/// Streams with no loss, with one, with two, and one that began after a loss.
fn positions() -> Value {
    const ONE: u64 = 1 << 40;
    const FAR: u64 = 1 << 28;
    let plain = [(0, vec![]), (1, vec![3]), (2, vec![5]), (3, vec![3, ONE + 5]), (1, vec![])];
    let jumped = [
        (0, vec![], vec![(3, FAR + 3)]),
        (0, vec![], vec![(3, 2 * FAR + 3)]),
        (0, vec![], vec![(3, FAR + 3), (5, 2 * FAR + 5)]),
        (0, vec![], vec![(4, FAR + 4)]),
        (1, vec![FAR + 5], vec![(3, FAR + 3)]),
        (1, vec![FAR + 4], vec![(3, FAR + 3), (5, ONE + FAR + 5)]),
    ];
    let streams = plain.into_iter().map(|(loss, losses)| (loss, losses, vec![])).chain(jumped);
    let streams = Vec::from_iter(streams.map(|(loss, losses, jumps)| {
        (
            loss,
            losses,
            Jumps::from_iter(jumps.into_iter().map(|(index, position)| Jump { index, position })),
        )
    }));
    let numbering = |(loss, losses, jumps): &(u32, Vec<u64>, Jumps)| {
        let settings =
            Settings { losses: losses.clone(), jumps: jumps.clone(), ..Settings::default() };
        Numbering::new(&settings, &Tenure { loss: *loss, ..*early().chain.current() })
    };
    let bounds = (0..4).flat_map(|loss| [0, 3, 4, 5, 6].map(|index| loss * ONE + index));
    let bounds = bounds.chain([FAR + 2, FAR + 3, FAR + 5, 2 * FAR + 5, ONE + FAR + 5]);
    let row = |stream: &(u32, Vec<u64>, Jumps)| {
        let ours = numbering(stream);
        let bound = |at| json!([at, ours.index(at), ours.has(at)]);
        json!({
            "loss": stream.0, "losses": stream.1, "jumps": stream.2,
            "positions": Vec::from_iter((0..7).map(|index| ours.position(Index(index)))),
            "bounds": bounds.clone().map(bound).collect::<Value>(),
            "survivors": Vec::from_iter(ours.survivors(2..ONE + 7)),
            "lost": ([(1, 1), (4, 4), (ONE + 3, ONE + 3), (ONE + 6, ONE + 6), (3, ONE + 6)])
                .map(|(next, end)| json!([next, end, ours.lost_since(next, end)])),
            "partings": Vec::from_iter(streams.iter().map(|other| ours.parting(&numbering(other)))),
            "brought_back": Vec::from_iter(streams.iter().map(|old| ours.brought_back(&numbering(old)))),
        })
    };
    json!({ "streams": streams.iter().map(row).collect::<Value>() })
}

fn crowds() -> Value {
    let crowds = [(None, false), (None, true), (Some(GroupId([7; 32])), true)];
    let case = |(group, is_joining)| {
        let (crowd, salt) = (Crowd { group, is_joining }, [0, 1, 2, 3, 4, 5, 6, 0xf7]);
        let mark = crowd.mark(salt).to_string();
        assert!(crowd.has(Mark::from_label(&mark).unwrap()));
        assert!(!Crowd { is_joining: !is_joining, ..crowd }.has(crowd.mark(salt)));
        json!({ "crowd": crowd, "salt": encoded(&salt), "mark": mark })
    };
    json!({ "marks": crowds.map(case) })
}

fn links() -> Value {
    let pastes = links::pastes()
        .into_iter()
        .map(|(text, failure)| json!({ "text": text, "failure": failure }));
    let link = links::link();
    let pass = link.pass_for(id("ada"), 1_800_000_000).unwrap();
    let bare = InviteLink { last: None, web: None, ..pass.clone() };
    let passes = [pass, bare].map(|it| json!({ "link": plain(&it), "text": it.to_string() }));
    json!({ "link": link, "text": link.to_string(), "passes": passes, "pastes": pastes.collect::<Value>() })
}

fn evidence() -> Value {
    let exhibits = evidence::exhibits().into_iter().map(|(name, evidence, _)| {
        let (finding, failure) = (evidence.check().ok(), evidence.check().err());
        let failure = failure.as_ref().map(variant);
        json!({ "name": name, "hex": encoded(&evidence), "finding": finding, "failure": failure })
    });
    json!({ "evidence": exhibits.collect::<Value>() })
}

fn answers() -> Value {
    let chain = crate::cases::losses::reopened().chain;
    let case = |case: &Case| {
        let held = case.exchange.chain.records();
        let own = (!chain.records().starts_with(held)).then(|| {
            json!({ "group": case.exchange.chain.group(), "records": Value::from_iter(held.iter().map(encoded)) })
        });
        json!({
            "name": case.name, "by": case.by, "lie": case.lie,
            "records": held.len(), "chain": own, "known": case.exchange.known,
            "request": hex::encode(case.exchange.request.to_bytes()),
            "frames": case.frames.iter().map(hex::encode).collect::<Value>(),
            "verified": case.lie.is_none().then(|| case.read().0),
        })
    };
    json!({
        "group": chain.group(),
        "records": chain.records().iter().map(encoded).collect::<Value>(),
        "tenure_seeds": ([0, 1, 2, 3].map(tenure_key)),
        "cases": CASES.iter().map(case).collect::<Value>(),
    })
}

/// One vector to a line, so that a diff names the vectors that changed.
fn render(mut file: Value) -> String {
    file.sort_all_objects();
    let field = |(name, value): (&String, &Value)| match value.as_array() {
        Some(items) => {
            let lines: Vec<_> = items.iter().map(|item| format!("    {item}")).collect();
            format!("  \"{name}\": [\n{}\n  ]", lines.join(",\n"))
        }
        None => format!("  \"{name}\": {value}"),
    };
    let fields: Vec<_> = file.as_object().unwrap().iter().map(field).collect();
    format!("{{\n{}\n}}\n", fields.join(",\n"))
}

#[test]
fn the_committed_vectors_are_current() {
    let files = [
        ("answers", answers()),
        ("chains", chains()),
        ("crowds", crowds()),
        ("encodings", encodings::all()),
        ("evidence", evidence()),
        ("hashes", hashes()),
        ("histories", histories(&twice_handed_off())),
        ("keys", keys::all()),
        ("links", links()),
        ("maps", maps()),
        ("positions", positions()),
        ("signatures", signatures()),
        ("trees", trees()),
        ("upgrades", histories(&crate::formats::upgraded_and_closed())),
        ("vouches", vouches::all()),
    ];
    for (name, file) in files {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../vectors/{name}.json"));
        let text = render(file);
        if std::env::var_os("UPDATE_VECTORS").is_some() {
            std::fs::write(&path, &text).unwrap();
        }
        let committed = std::fs::read_to_string(&path).unwrap_or_default().replace("\r\n", "\n");
        assert!(committed == text, "vectors/{name}.json differs; see vectors/README.md");
    }
}
