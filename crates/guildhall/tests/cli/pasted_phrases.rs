//! A phrase that is pasted at the prompt, in a real terminal.

use std::fs::File;
use std::io::{Read, Write};
use std::process::Stdio;

use rustix::fs::{Mode, OFlags};
use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};
use rustix::termios::{LocalModes, tcgetattr};

use crate::fixture::*;

/// Pastes `text` into `key restore`. Returns whether that worked, and what the shell reads next.
fn paste(user: &User, text: &str) -> (bool, String) {
    let mut keyboard = File::from(openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap());
    unlockpt(&keyboard).unwrap();
    let (name, flags) = (ptsname(&keyboard, Vec::new()).unwrap(), OFlags::RDWR | OFlags::NOCTTY);
    let mut terminal = File::from(rustix::fs::open(name, flags, Mode::empty()).unwrap());
    let mut command = user.command("key restore");
    command.stdin(terminal.try_clone().unwrap()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut child = command.spawn().unwrap();
    let echoes = || tcgetattr(&terminal).unwrap().local_modes.contains(LocalModes::ECHO);
    eventually("the prompt", || !echoes());
    keyboard.write_all(text.as_bytes()).unwrap();
    eventually("the command ends", || child.try_wait().unwrap().is_some());
    assert!(echoes());

    keyboard.write_all(b"next\r").unwrap();
    let mut line = [0; 4096];
    let count = terminal.read(&mut line).unwrap();
    (child.wait().unwrap().success(), String::from_utf8_lossy(&line[..count]).into_owned())
}

#[test]
fn what_works_from_a_file_works_when_pasted_and_leaves_nothing_for_the_shell() {
    let world = World::new();
    let ada = world.user("ada");
    ada.ok("key new");
    let phrase = ada.ok("key phrase");
    let words = Vec::from_iter(phrase.split_whitespace());
    let rows =
        |within, between| Vec::from_iter(words.chunks(4).map(|row| row.join(within))).join(between);
    let forms = [
        (format!("My Guildhall phrase:\r\r{}\r", words.join(" ")), true),
        (format!("Guildhall recovery phrase\r{}\r", words.join("\r")), true),
        (rows(" ", "\r\r") + "\r", true),
        (rows("\t", "\r") + "\rkept since Tuesday", true),
        (format!("{}\r{}\x03", words[..6].join(" "), words[6]), false),
    ];
    for (number, (text, is_phrase)) in forms.into_iter().enumerate() {
        let device = world.user(&format!("device-{number}"));
        assert_eq!(paste(&device, &text), (is_phrase, "next\n".into()), "form {number}");
    }
}
