//! The wire's version, and the room for additions.

use guildhall_protocol::*;

use crate::story::*;

#[test]
fn the_answer_to_another_version_keeps_the_form_that_every_release_reads() {
    let sentence = "format version 9 is not supported; this release speaks version 6";
    let error = Request::from_bytes(&[9, 0xff]).unwrap_err();
    let frame = Frame::Problem(Problem::BadRequest(error.to_string())).to_bytes();
    let text = format!("{sentence}; the server needs an upgrade");
    assert_eq!(frame, [&[96, 0, 0, 0, 7, 6, 93], text.as_bytes()].concat());

    let reported = |text: &str| Mismatch::reported_by(&Problem::BadRequest(text.into()));
    for text in [sentence, &text] {
        assert_eq!(reported(text), Some(Mismatch { caller: 9, called: 6 }));
    }
    for text in ["", "format version 9", &sentence.replace('9', "6"), &format!("{sentence}000")] {
        assert_eq!(reported(text), None, "{text}");
    }
}

#[test]
fn additions_are_ignored_and_any_other_trailing_bytes_are_refused() {
    let group = early();
    let ask = group.ask("ada", Operation::Open(Open::default()));
    let (frame, request) = (group.answer(&ask.value), Request::Ask(ask));
    let trailers: [(&[u8], bool); 7] = [
        (&[0, 0], true),
        (&[1, 3, 7, 7, 7, 127, 1, 7], true),
        (&[0], false),
        (&[1, 3, 7, 7], false),
        (&[1, 0, 1, 0], false),
        (&[2, 0, 1, 0], false),
        (&[1, 0x80, 0], false),
    ];
    for (trailer, is_read) in trailers {
        let body = [&request.to_bytes(), trailer].concat();
        assert_eq!(Request::from_bytes(&body).ok(), is_read.then(|| request.clone()));
        let bytes = [&encode(&frame), trailer].concat();
        assert_eq!(decode_message(&bytes).ok(), is_read.then(|| frame.clone()));
        // What is signed, hashed or stored has one encoding.
        assert!(decode::<Frame>(&bytes).is_err());
    }
}
