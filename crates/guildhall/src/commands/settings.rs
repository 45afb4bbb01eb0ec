//! A stream's settings.

use guildhall_client::Error;
use guildhall_protocol::{Content, Setting, Settings};
use serde_json::{Map, json};

use super::saved;
use super::values::{self, History};
use crate::account::Account;
use crate::commits::{bytes_json, policy_name};
use crate::failure::{Failure, Outcome};
use crate::output::{Output, quoted, span};
use crate::visit::Place;

#[derive(clap::Args)]
pub struct SettingsCommand {
    /// GROUP or GROUP/CIRCLE. With no option, its settings are shown
    place: Place,
    /// Its name
    #[arg(long)]
    name: Option<String>,
    /// Its topic
    #[arg(long)]
    topic: Option<String>,
    /// What those who join from now on may read. Nobody's present floor moves
    #[arg(long, value_name = "POLICY")]
    history: Option<History>,
    /// Purge messages older than this, such as 30d, including those already sent. Or `off`
    #[arg(long, value_name = "TIME", value_parser = retention)]
    retention: Option<Setting>,
    /// Whether plain members may set application keys
    #[arg(long, value_name = "BOOL")]
    keys_open: Option<bool>,
    /// Set an application key. May be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = key)]
    key: Vec<Setting>,
    /// Remove an application key. May be repeated
    #[arg(long, value_name = "NAME")]
    remove_key: Vec<String>,
}

fn retention(text: &str) -> Result<Setting, String> {
    if text.trim().eq_ignore_ascii_case("off") {
        return Ok(Setting::RetentionS(None));
    }
    match values::duration(text)?.as_secs() as u32 {
        0 => Err("expected a second or more".into()),
        seconds => Ok(Setting::RetentionS(Some(seconds))),
    }
}

fn key(text: &str) -> Result<Setting, &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok(Setting::Key { name: name.into(), value: Some(value.to_owned().into()) })
}

impl SettingsCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let visit = account.visit(&self.place).await?;
        let single = [
            self.name.map(Setting::Name),
            self.topic.map(Setting::Topic),
            self.history.map(|history| Setting::History(history.into())),
            self.retention,
            self.keys_open.map(Setting::KeysOpen),
        ];
        let removed = self.remove_key.into_iter().map(|name| Setting::Key { name, value: None });
        let changes: Vec<_> = single.into_iter().flatten().chain(self.key).chain(removed).collect();
        if changes.is_empty() {
            return show(account.output, visit.state().settings());
        }
        for change in &changes {
            Content::Set(change.clone()).check_size().map_err(Error::from)?;
        }
        for (done, change) in changes.into_iter().enumerate() {
            let receipt = match visit.group.set(visit.stream, change.clone()).await {
                Err(error) if done > 0 => return Err(Failure::from(error).after_change()),
                set => set?,
            };
            if let (Setting::Name(name), None) = (&change, &self.place.circle) {
                account.name_group(name, receipt.position() + 1);
            }
            saved(account.output, "Set", receipt);
        }
        Ok(())
    }
}

fn show(output: Output, settings: &Settings) -> Outcome {
    let Settings { name, topic, retention_s, keys_open, keys, .. } = settings;
    let history = policy_name(settings.policy());
    let lines = [
        format!("name       {}", quoted(name)),
        format!("topic      {}", quoted(topic)),
        format!("history    {history}"),
        format!(
            "retention  {}",
            retention_s.map_or("off".into(), |seconds| span(seconds).to_string())
        ),
        format!("keys open  {keys_open}"),
    ];
    let key_lines = keys.iter().map(|(name, value)| {
        format!("key        {} = {}", quoted(name), quoted(&String::from_utf8_lossy(value)))
    });
    let keys: Map<_, _> =
        keys.iter().map(|(name, value)| (name.clone(), bytes_json(value))).collect();
    let value = json!({
        "name": name,
        "topic": topic,
        "history": history,
        "retention_s": retention_s,
        "keys_open": keys_open,
        "keys": keys,
    });
    output.emit_lines(value, lines.into_iter().chain(key_lines))
}
