//! A stream's settings.

use guildhall_client::Error;
use guildhall_protocol::limits::SLOW_S_MAX;
use guildhall_protocol::{Content, Rule, Setting, Settings};
use serde_json::{Map, json};

use super::saved;
use super::values::{self, History, OrOff, Who};
use crate::account::Account;
use crate::commits::{bytes_json, policy_name, who};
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
    #[arg(long, value_name = "TIME", value_parser = values::seconds)]
    retention: Option<OrOff>,
    /// Who may post
    #[arg(long, value_name = "WHO")]
    posting: Option<Who>,
    /// How long each plain member waits between posts, such as 30s. Or `off`
    #[arg(long, value_name = "TIME", value_parser = wait)]
    slow: Option<u32>,
    /// Who may make circles in the group
    #[arg(long, value_name = "WHO")]
    circles: Option<Who>,
    /// As the owner: whether only you may set the retention and make large purges
    #[arg(long, value_name = "BOOL")]
    guarded: Option<bool>,
    /// As the group's owner: whether a link shows its name, topic and size before a join
    #[arg(long, value_name = "BOOL")]
    preview: Option<bool>,
    /// As a circle's owner: the member who gets it if you go
    #[arg(long, value_name = "USER")]
    heir: Option<String>,
    /// As a circle's owner: name no heir
    #[arg(long, conflicts_with = "heir")]
    no_heir: bool,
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

fn wait(text: &str) -> Result<u32, &'static str> {
    let seconds = values::seconds(text)?.0.unwrap_or(0);
    (seconds <= SLOW_S_MAX).then_some(seconds).ok_or("expected at most a day")
}

fn key(text: &str) -> Result<Setting, &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok(Setting::Key { name: name.into(), value: Some(value.to_owned().into()) })
}

impl SettingsCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let visit = account.visit_any(&self.place).await?;
        let heir = match &self.heir {
            Some(user) => Some(Some(visit.find_user(user).await?.key)),
            None => self.no_heir.then_some(None),
        };
        let is_fixed =
            [self.name.is_some(), self.history.is_some(), self.guarded.is_some(), heir.is_some()];
        match self.place.circle {
            _ if visit.channel.is_some() && is_fixed.contains(&true) => {
                return Err(Failure::usage("a channel has no heir, the group's guard, and the history that it was made with")
                    .next("to change its name, use `guildhall channel rename`"));
            }
            None if heir.is_some() => {
                return Err(Failure::usage("only a circle has an heir").next("name GROUP/CIRCLE"));
            }
            Some(_) if self.circles.is_some() || self.preview.is_some() => {
                return Err(Failure::usage(
                    "the preview, and who makes circles, are settings of the group",
                )
                .next("name GROUP"));
            }
            _ => {}
        }
        let rules = [
            self.posting.map(|who| Rule::ReadOnly(who == Who::Moderators)),
            self.slow.map(Rule::SlowS),
            self.circles.map(|who| Rule::NoCircles(who == Who::Moderators)),
            self.guarded.map(Rule::Guarded),
            heir.map(Rule::Heir),
            self.preview.map(Rule::Previewed),
        ];
        let single = [
            self.name.map(Setting::Name),
            self.topic.map(Setting::Topic),
            self.history.map(|history| Setting::History(history.into())),
            self.retention.map(|seconds| Setting::RetentionS(seconds.0)),
            self.keys_open.map(Setting::KeysOpen),
        ];
        let removed = self.remove_key.into_iter().map(|name| Setting::Key { name, value: None });
        let rules = rules.into_iter().flatten().map(Setting::Rule);
        let changes: Vec<_> =
            single.into_iter().flatten().chain(rules).chain(self.key).chain(removed).collect();
        if changes.is_empty() {
            let mut settings = Settings::clone(visit.state().settings());
            if let Some((row, _)) = &visit.channel {
                settings.name.clone_from(&row.name);
                settings.rules.guarded = visit.snapshot.streams()[0].settings().rules.guarded;
            }
            return show(account.output, &settings, self.place.circle.is_some());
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
        if self.posting == Some(Who::Moderators) && self.place.circle.is_none() {
            let open = visit.circles().map(|it| it.settings()).filter(|it| !it.rules.read_only);
            let names = Vec::from_iter(open.map(|it| quoted(&it.name).to_string()));
            let among = if names.is_empty() { "" } else { ", such as " };
            account.output.note(format_args!(
                "Members can still post in channels, and in circles{among}{}. `guildhall lockdown` stops that too.",
                names[..names.len().min(3)].join(", ")
            ));
        }
        Ok(())
    }
}

fn show(output: Output, settings: &Settings, is_circle: bool) -> Outcome {
    let Settings { name, topic, retention_s, keys_open, keys, rules, .. } = settings;
    let (posting, circles) = (who(rules.read_only), who(rules.no_circles));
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
        format!("posting    {posting}"),
        format!(
            "slow       {}",
            if rules.slow_s > 0 { span(rules.slow_s).to_string() } else { "off".into() }
        ),
        format!("guarded    {}", rules.guarded),
    ];
    let own_lines = match is_circle {
        true => {
            vec![format!("heir       {}", rules.heir.map_or("none".into(), |it| it.to_string()))]
        }
        false => vec![
            format!("circles    {circles}"),
            format!("closed     {}", rules.closed),
            format!("locked     {}", rules.locked),
            format!("preview    {}", rules.previewed),
        ],
    };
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
        "posting": posting,
        "slow_s": rules.slow_s,
        "guarded": rules.guarded,
        "heir": rules.heir,
        "circles": (!is_circle).then_some(circles),
        "closed": (!is_circle).then_some(rules.closed),
        "locked": (!is_circle).then_some(rules.locked),
        "preview": (!is_circle).then_some(rules.previewed),
    });
    output.emit_lines(value, lines.into_iter().chain(own_lines).chain(key_lines))
}
