//! Prints each step once it has verified, with the time that it took.

use std::time::Instant;

use serde_json::json;

use crate::failure::{Failure, Kind, Outcome};
use crate::output::Output;

pub struct Report {
    output: Output,
    began: Instant,
    step_began: Instant,
    steps: u32,
}

impl Report {
    pub fn new(output: Output) -> Self {
        Self { output, began: Instant::now(), step_began: Instant::now(), steps: 0 }
    }

    /// Ends a step, which began when the last one ended.
    pub fn step(&mut self, title: &str, details: &[String]) -> Outcome {
        let elapsed_ms = self.step_began.elapsed().as_secs_f64() * 1e3;
        self.steps += 1;
        let heading = format!("{:>2}. {title:<72}{elapsed_ms:>8.1} ms", self.steps);
        self.output.emit_lines(
            json!({ "step": self.steps, "title": title, "elapsed_ms": elapsed_ms, "details": details }),
            [heading].into_iter().chain(details.iter().map(|detail| format!("      {detail}"))),
        )?;
        self.step_began = Instant::now();
        Ok(())
    }

    pub fn finish(self) -> Outcome {
        let elapsed_s = self.began.elapsed().as_secs_f64();
        self.output.emit(
            json!({ "verified": true, "elapsed_ms": elapsed_s * 1e3 }),
            format_args!("Everything verified, in {elapsed_s:.1} s."),
        )
    }
}

/// Fails the demo unless what it is about to claim is so.
pub fn require(holds: bool, claim: &str) -> Outcome {
    holds.then_some(()).ok_or_else(|| broken(claim))
}

/// The failure of a claim.
pub fn broken(claim: &str) -> Failure {
    Failure::new(Kind::ServerLied, format_args!("the demo expected that {claim}"))
        .next("this is a bug in Guildhall; please report it")
}
