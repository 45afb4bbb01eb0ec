//! Damaged input: never a panic, and never another verified value.

use guildhall_protocol::*;
use serde_json::Value;

use crate::authority::tenure_key;
use crate::cases::{By, CASES};
use crate::fold::Dice;
use crate::proofs::path;
use crate::story::twice_handed_off;
use crate::{evidence, links, targets, vectors};

/// A relay may end a listing early. Then `value` must be `honest` up to where it says that it ends.
fn cut_like(value: &Value, honest: &Value) -> Value {
    let mut expected = honest.clone();
    if let Some(next) = value["next"].as_str() {
        let key = |row: &Value| row[0].as_str().unwrap().parse().unwrap();
        let rows = expected["rows"].as_array_mut().unwrap();
        rows.retain(|row| path(&key(row)) < next.parse().unwrap());
        expected["next"] = next.into();
    }
    expected
}

#[test]
fn each_byte_of_each_honest_frame_flipped_is_refused_or_harmless() {
    for case in CASES.iter().filter(|case| case.by == By::Honest) {
        let mut reader = case.reader();
        for frame in &case.frames {
            let before = reader.clone();
            let honest = reader.read(frame).unwrap();
            for at in 0..frame.len() {
                let mut flipped = frame.clone();
                flipped[at] ^= 1 << (at % 8);
                if let Ok(value) = before.clone().read(&flipped) {
                    assert_eq!(value, cut_like(&value, &honest), "{}, byte {at}", case.name);
                }
            }
        }
    }
}

/// Up to three edits, which favour the values at which lengths and sums go wrong.
fn mutated(dice: &mut Dice, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..=dice.below(3) {
        let start = dice.below(bytes.len() as u64 + 1) as usize;
        let end = bytes.len().min(start + dice.pick(&[1, 1, 4, 8, 32]));
        match dice.below(8) {
            0 => drop(bytes.drain(start..end)),
            1 => drop(bytes.splice(start..start, bytes[start..end].to_vec())),
            2 => bytes[start..end].fill(dice.below(256) as u8),
            _ => bytes[start..end].fill(dice.pick(&[0, 1, 2, 0x7f, 0x80, 0xff])),
        }
    }
    bytes
}

#[test]
fn mutated_frames_are_checked_safely_even_when_the_tenure_signs_them() {
    let (mut dice, tenures) = (Dice::new(1), [0, 1, 2].map(tenure_key));
    for case in CASES.iter() {
        let ((last, earlier), mut reader) = (case.frames.split_last().unwrap(), case.reader());
        earlier.iter().for_each(|frame| drop(reader.read(frame).unwrap()));
        for _ in 0..100 {
            let bytes = mutated(&mut dice, last);
            targets::relayed(reader.clone(), &bytes);
            targets::signed(reader.clone(), &bytes, &tenures);
        }
    }
}

#[test]
fn mutated_requests_histories_links_and_evidence_are_handled_safely() {
    let (mut dice, group) = (Dice::new(2), twice_handed_off());
    let mut mutate = |bytes: &[u8], rounds, target: &dyn Fn(&[u8])| {
        (0..rounds).for_each(|_| target(&mutated(&mut dice, bytes)))
    };
    for request in vectors::requests() {
        mutate(&request.to_bytes(), 1000, &targets::request);
    }
    let history = group.wide().span(0..group.wide().size()).slots.0;
    mutate(&history, 3000, &|bytes| targets::replay(&group.chain, bytes));
    mutate(links::link().to_string().as_bytes(), 2000, &targets::link);
    mutate(&encode(&links::link()), 2000, &targets::link);
    for (_, evidence, _) in evidence::exhibits() {
        mutate(&encode(&evidence), 200, &targets::evidence);
    }
}
