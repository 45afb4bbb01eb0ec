//! The `guildhall` program: a server's replica, a command-line client, and a demo of both.
//!
//! | Module | Job |
//! |---|---|
//! | `commands` | The arguments and steps of each command, on the client library |
//! | `account`, `keys`, `store` | A user's keys, home and verified state, between runs |
//! | `visit`, `names` | Which group, circle or member an argument means |
//! | `output`, `commits`, `people`, `failure` | What is printed, and the exit code |
//! | [`config`], `serve` | A server's file, and the process that runs one replica |
//! | `legacy` | The upgrade of a replica's files from before 0.4.0 |
//! | [`local`], `demo` | Whole servers as child processes, and a tour of them |

mod account;
mod commands;
mod commits;
pub mod config;
mod demo;
pub mod failure;
mod files;
mod group_file;
mod joins;
mod keys;
mod legacy;
pub mod local;
mod locks;
mod names;
mod output;
mod people;
mod phrase_input;
mod process;
mod serve;
mod store;
mod visit;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Arguments;
use crate::failure::Kind;
use crate::output::Output;
pub use crate::serve::operator::fetch;

/// An argument that was pasted from a file may begin with its byte-order mark.
fn without_mark(argument: std::ffi::OsString) -> std::ffi::OsString {
    argument
        .to_str()
        .and_then(|text| text.strip_prefix('\u{feff}'))
        .map(Into::into)
        .unwrap_or(argument)
}

/// Runs the command that the process was started with.
pub fn main() -> ExitCode {
    process::abort_on_panic();
    guildhall_net::raise_open_file_limit();
    let arguments = Arguments::parse_from(std::env::args_os().map(without_mark));
    let output = Output::new(arguments.json);
    let runtime = process::cores().and_then(|cores| match arguments.uses_all_cores() {
        true => process::runtime(cores),
        false => process::single_thread(),
    });
    let outcome = runtime.and_then(|runtime| {
        let outcome = runtime.block_on(arguments.run(output));
        // Waiting for tasks would mean waiting for a silent server or a slow name lookup.
        std::mem::forget(runtime);
        outcome
    });
    match outcome {
        Err(failure) if failure.kind != Kind::OutputClosed => {
            output.failure(&failure);
            ExitCode::from(failure.kind as u8)
        }
        _ => ExitCode::SUCCESS,
    }
}
