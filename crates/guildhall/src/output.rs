//! The one way to the terminal. Everything passes through here and is escaped, so no command has
//! to know which of its words came from other people.

use std::fmt::{Display, Write as _};
use std::io::{self, Write};

use guildhall_protocol::Time;
use serde::Serialize;

use crate::failure::{Failure, Kind, Outcome};

/// Prints results for people, or as one JSON object a line.
#[derive(Clone, Copy)]
pub struct Output {
    /// Whether `--json` was given.
    pub json: bool,
    /// See [`Output::until_closed`].
    ends_when_closed: bool,
}

impl Output {
    /// An output whose reader may leave. The command goes on, and its exit code says how it ended.
    pub fn new(json: bool) -> Self {
        Self { json, ends_when_closed: false }
    }

    /// For a command that has nothing left to do but print, and so ends when its reader has left.
    pub fn until_closed(self) -> Self {
        Self { ends_when_closed: true, ..self }
    }

    /// Prints the result of a change that has been made. An output that fails does not undo the
    /// change, and reporting it as failed would get it repeated.
    pub fn done(self, value: impl Serialize, line: impl Display) {
        if let Err(failure) = self.emit(value, &line) {
            self.warn(format_args!("{line}; {}", failure.cause));
        }
    }

    /// Prints one result that takes one line for people.
    pub fn emit(self, value: impl Serialize, line: impl Display) -> Outcome {
        self.emit_lines(value, [line])
    }

    /// Prints one result.
    pub fn emit_lines(
        self,
        value: impl Serialize,
        lines: impl IntoIterator<Item: Display>,
    ) -> Outcome {
        self.print(&self.text(value, lines))
    }

    /// What [`Output::emit_lines`] would print.
    pub fn text(self, value: impl Serialize, lines: impl IntoIterator<Item: Display>) -> String {
        let mut text = String::new();
        match self.json {
            true => push_json(&mut text, &value),
            false => lines.into_iter().for_each(|line| push_line(&mut text, line)),
        }
        text
    }

    /// Prints results that take one line each, in one write.
    pub fn emit_each(self, results: impl Iterator<Item: Serialize + Display>) -> Outcome {
        let mut text = String::new();
        results.for_each(|result| match self.json {
            true => push_json(&mut text, &result),
            false => push_line(&mut text, result),
        });
        self.print(&text)
    }

    fn print(self, text: &str) -> Outcome {
        match print(text.as_bytes()) {
            Err(failure) if failure.kind == Kind::OutputClosed && !self.ends_when_closed => Ok(()),
            printed => printed,
        }
    }

    /// Tells a person something on standard error, where it stays out of a pipe.
    pub fn note(self, line: impl Display) {
        if !self.json {
            let mut text = String::new();
            push_line(&mut text, line);
            drop(io::stderr().write_all(text.as_bytes()));
        }
    }

    /// Reports trouble that the command got around, on standard error.
    pub fn warn(self, warning: impl Display) {
        let mut text = String::new();
        match self.json {
            true => push_json(&mut text, &serde_json::json!({ "warning": warning.to_string() })),
            false => push_line(&mut text, format_args!("warning: {warning}")),
        }
        drop(io::stderr().write_all(text.as_bytes()));
    }

    /// Reports a failure on standard error.
    pub fn failure(self, failure: &Failure) {
        let mut text = String::new();
        if self.json {
            push_json(&mut text, &serde_json::json!({ "error": failure }));
        } else {
            for (index, line) in failure.cause.lines().enumerate() {
                let lead = if index == 0 { "error: " } else { "       " };
                push_line(&mut text, format_args!("{lead}{line}"));
            }
            failure
                .next
                .iter()
                .for_each(|next| push_line(&mut text, format_args!("next:  {next}")));
        }
        drop(io::stderr().write_all(text.as_bytes()));
    }
}

/// Writes bytes that are already escaped to standard output, and ends the command if that is closed.
pub fn print(bytes: &[u8]) -> Outcome {
    io::stdout().write_all(bytes).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => Failure::new(Kind::OutputClosed, error),
        _ => Failure::local(format_args!("cannot write the output: {error}")),
    })
}

/// As [`print()`], on another thread. Requests and signals are then served while the reader pauses.
pub async fn print_aside(text: String) -> Outcome {
    if text.is_empty() {
        return Ok(());
    }
    let printing = tokio::task::spawn_blocking(move || print(text.as_bytes()));
    printing.await.expect("a panic ends the process")
}

/// Whether a character can move the cursor, start a control sequence or reorder what follows it.
fn is_active(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn push_escaped(text: &mut String, line: &str) {
    // The common line is plain ASCII, and an export has millions of them.
    // With no early exit, the compiler checks many bytes at a time.
    if line.bytes().fold(true, |plain, byte| plain & (b' '..=b'~').contains(&byte)) {
        text.push_str(line);
    } else {
        for character in line.chars() {
            match is_active(character) {
                true => drop(write!(text, "\\u{:04x}", u32::from(character))),
                false => text.push(character),
            }
        }
    }
    text.push('\n');
}

fn push_line(text: &mut String, line: impl Display) {
    push_escaped(text, &line.to_string());
}

/// Appends a line of JSON. Active characters occur only inside its strings, where the escape
/// means the same character.
pub fn push_json(text: &mut String, value: &impl Serialize) {
    push_escaped(text, &serde_json::to_string(value).expect("results have only string keys"));
}

/// A name between quotes that it cannot break out of. Debug formatting would also escape the
/// vowel signs of many scripts.
pub fn quoted(name: &str) -> String {
    serde_json::Value::from(name).to_string()
}

/// A time as `2027-01-05T14:00:00Z`.
pub fn timestamp(time: Time) -> impl Display {
    humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + seconds(time))
}

/// A number of seconds as `1h 30m`.
pub fn span(time_s: u32) -> impl Display {
    humantime::format_duration(seconds(time_s))
}

fn seconds(count: u32) -> std::time::Duration {
    std::time::Duration::from_secs(count.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "a\x1b[2J\u{9b}b\r\n\x7f\u{202e}ü 名 👩‍🔬";

    #[test]
    fn a_line_keeps_every_script_and_no_control() {
        let mut text = String::new();
        push_line(&mut text, HOSTILE);
        assert_eq!(text, "a\\u001b[2J\\u009bb\\u000d\\u000a\\u007f\\u202eü 名 👩‍🔬\n");
    }

    #[test]
    fn escaped_json_reads_back_unchanged() {
        let mut text = String::new();
        push_json(&mut text, &HOSTILE);
        assert!(!text.trim_end().contains(is_active));
        assert_eq!(serde_json::from_str::<String>(&text).unwrap(), HOSTILE);
    }
}
