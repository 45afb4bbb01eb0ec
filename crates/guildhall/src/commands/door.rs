//! What a link shows before a join, and passes.

use std::time::Duration;

use guildhall_protocol::limits::PASS_S_MAX;
use guildhall_protocol::{PublicKey, Time};
use serde_json::json;

use super::invites::Pasted;
use super::values;
use crate::account::{Account, environment};
use crate::failure::{Failure, Outcome};
use crate::output::{Output, quoted};

pub async fn preview(account: &Account, link: &Pasted) -> Outcome {
    let link = link.parse()?;
    account.ensure_key()?;
    let shown = account.client(None)?.preview(&link).await?;
    account.output.emit_lines(
        json!({ "group": link.group, "name": shown.name, "topic": shown.topic, "members": shown.members }),
        [
            format!("group    {}", link.group),
            format!("name     {}", quoted(&shown.name)),
            format!("topic    {}", quoted(&shown.topic)),
            format!("members  {}", shown.members),
        ],
    )
}

#[derive(clap::Args)]
pub struct Pass {
    /// The whole key of the user whom it admits, from their `key show`
    user: PublicKey,
    #[command(flatten)]
    link: Pasted,
    /// How long it admits them, by this machine's clock
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = lifetime)]
    expires: Duration,
}

fn lifetime(text: &str) -> Result<Duration, String> {
    let lifetime = values::duration(text)?;
    (lifetime.as_secs() <= PASS_S_MAX.into())
        .then_some(lifetime)
        .ok_or("expected at most 30d".into())
}

impl Pass {
    pub fn run(self, output: Output) -> Outcome {
        let until = environment().clock.wall() + self.expires;
        let until = Time::try_from(until.as_secs()).unwrap_or(Time::MAX);
        let pass = self.link.parse()?.pass_for(self.user, until).ok_or_else(|| {
            Failure::usage("that link is itself a pass")
                .next("give the one that `invite create` printed")
        })?;
        output.emit(json!({ "link": pass.to_string(), "user": self.user, "expires": until }), &pass)
    }
}
