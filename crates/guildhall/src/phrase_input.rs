//! Reads a recovery phrase, so that a terminal neither shows any of it nor passes any on to the shell.

use std::io::{self, IsTerminal, Write, stderr, stdin};

use guildhall_protocol::{Phrase, PhraseError};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::termios::{
    LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcsetattr,
};

use crate::failure::{Failure, OrFail, Outcome};
use crate::files;

/// A line that follows another within this time belongs to the same paste.
const PASTE_GAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };
/// A terminal's longest line.
const LINE_BYTES_MAX: usize = 4096;

/// Reads the phrase from standard input.
pub fn read_phrase() -> Outcome<Phrase> {
    let text = match stdin().is_terminal() {
        true => ask().cannot("read the phrase")?,
        false => files::read_text(stdin()).cannot("read the phrase from standard input")?,
    };
    let wrong = |error| {
        Failure::usage(error).next("type its twelve words, or end the command with: < FILE")
    };
    text.parse().map_err(wrong)
}

/// Asks until the text is a phrase, or its user has no more.
fn ask() -> io::Result<String> {
    let (terminal, mut text) = (Unechoed::begin()?, String::new());
    let mut prompt = "Recovery phrase (not shown): ";
    loop {
        write!(stderr(), "{prompt}")?;
        let more = terminal.read_paste();
        writeln!(stderr())?;
        let more = more?;
        text += &more;
        // Among several lines, a title may stand in for words that are still to come.
        let is_whole = text.parse::<Phrase>().err().is_none_or(|error| {
            text.lines().count() == 1 && !matches!(error, PhraseError::Count(..12))
        });
        if is_whole || more.trim().is_empty() {
            return Ok(text);
        }
        prompt = "The rest of it, or an empty line to end (not shown): ";
    }
}

/// Holds the terminal's former settings.
struct Unechoed(Termios);

impl Unechoed {
    fn begin() -> io::Result<Self> {
        let former = tcgetattr(stdin())?;
        let mut modes = former.clone();
        // Ctrl-C ends a line, since as a signal it would leave the echo off.
        modes.local_modes -= LocalModes::ECHO | LocalModes::ISIG;
        modes.special_codes[SpecialCodeIndex::VEOL] = former.special_codes[SpecialCodeIndex::VINTR];
        tcsetattr(stdin(), OptionalActions::Now, &modes)?;
        Ok(Self(former))
    }

    /// One line, and all that were pasted with it.
    fn read_paste(&self) -> io::Result<String> {
        let (input, mut bytes, mut line) = (stdin(), Vec::new(), [0; LINE_BYTES_MAX]);
        loop {
            let count = rustix::io::retry_on_intr(|| rustix::io::read(&input, &mut line))?;
            if line[..count].contains(&self.0.special_codes[SpecialCodeIndex::VINTR]) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            bytes.extend(&line[..count]);
            let more = || poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&PASTE_GAP));
            if count == 0 || rustix::io::retry_on_intr(more)? == 0 {
                return Ok(String::from_utf8_lossy(&bytes).into_owned());
            }
        }
    }
}

/// Also discards whatever has not been read.
impl Drop for Unechoed {
    fn drop(&mut self) {
        let _ = tcsetattr(stdin(), OptionalActions::Flush, &self.0);
    }
}
