//! What `demo --keep` leaves for a person to try.

use std::path::Path;

use serde_json::json;

use super::Federation;
use super::tour::{CIRCLE_NAME, GROUP_NAME, INVITE_LIFETIME, Owner};
use crate::failure::{OrFail, Outcome};
use crate::files;
use crate::output::Output;
use crate::store::{SavedGroup, Store};

/// Saves the owner as a profile, and prints an invite with commands that use it.
pub async fn offer(
    output: Output,
    federation: &Federation,
    owner: &Owner,
    directory: &Path,
) -> Outcome {
    let Federation { ember, frost, hearth } = federation;
    let group = &owner.group;
    let link = group.invite(&[group.id().stream(), owner.plans], INVITE_LIFETIME, None).await?;
    let store = Store::at(Some(directory.join("owner")))?;
    files::save_key(&store.key_file(), &owner.key)?;
    let saved = SavedGroup { name: GROUP_NAME.into(), ..SavedGroup::new(group.state()) };
    store.update_group(group.id(), |_| saved)?;

    let program = shell_word(&std::env::current_exe().cannot("find this program")?);
    let as_user = |name| {
        format!("{name}() {{ {program} --profile {} \"$@\"; }}", shell_word(&directory.join(name)))
    };
    let commands = [
        as_user("you"),
        as_user("owner"),
        format!("you register {} you", hearth.hint),
        format!("you join {link}"),
        format!("you send {GROUP_NAME}/{CIRCLE_NAME} 'Hello from the terminal'"),
        format!("owner handoff {GROUP_NAME} {}", frost.hint),
        format!("you group show {GROUP_NAME}"),
        format!("you audit {GROUP_NAME}/{CIRCLE_NAME}"),
        format!("{program} status --config {}", shell_word(&ember.config_file())),
        format!("you tail {GROUP_NAME}"),
    ];
    let web = hearth.config.web_url().map(|url| format!("{url}#{link}"));
    let mut lines = vec![String::new(), "The servers are up.".into()];
    if let Some(web) = &web {
        lines.extend(["", "In a browser, open:", "", &format!("    {web}")].map(String::from));
    }
    lines.extend(["", "In another terminal, try:", ""].map(String::from));
    lines.extend(commands.iter().map(|command| format!("    {command}")));
    lines.extend([String::new(), "Ctrl-C here stops the servers, and deletes their files.".into()]);
    let processes = [ember, frost, hearth].map(|server| server.process_ids()).concat();
    let value = json!({
        "invite": link.to_string(),
        "web": web,
        "directory": directory.to_string_lossy(),
        "processes": processes,
        "commands": commands,
    });
    output.emit_lines(value, lines)
}

/// A path as one word of a shell's.
fn shell_word(path: &Path) -> String {
    let text = path.to_string_lossy();
    match text.chars().all(|letter| letter.is_ascii_alphanumeric() || "/._-".contains(letter)) {
        true => text.into_owned(),
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}
