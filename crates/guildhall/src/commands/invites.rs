//! Making invites, using them, and finding out why one leads nowhere.

use std::time::Duration;

use guildhall_client::{Diagnosis, Error, Selection, SourceReport, View};
use guildhall_protocol::verify::VerifiedSnapshot;
use guildhall_protocol::{Content, InviteLink, PublicKey, Refusal, Role};
use serde_json::json;

use super::groups::{stream_json, stream_line};
use super::named_invites::named_invites;
use super::reading::{Until, follow};
use super::{invite_list, saved, values};
use crate::account::Account;
use crate::failure::{Failure, Kind, OrFail, Outcome};
use crate::files;
use crate::names::short;
use crate::store::Hold;
use crate::visit::Place;

/// A link as it was pasted. Not parsed by clap, whose errors would repeat the secret.
#[derive(clap::Args)]
pub struct Pasted {
    /// The invite link. Without it, standard input is read, which keeps the secret from `ps`
    #[arg(value_name = "LINK")]
    words: Vec<String>,
}

impl Pasted {
    pub fn parse(&self) -> Outcome<InviteLink> {
        let text = match self.words.join(" ") {
            text if !matches!(&*text, "" | "-") => text,
            _ => files::read_text(std::io::stdin()).cannot("read standard input")?,
        };
        Ok(text.parse()?)
    }
}

#[derive(clap::Args)]
pub struct Join {
    #[command(flatten)]
    link: Pasted,
    /// Your name in the group [default: your handle]
    #[arg(long = "as", value_name = "NAME", value_parser = values::label)]
    name: Option<String>,
}

impl Join {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let (link, output) = (self.link.parse()?, account.output);
        account.ensure_key()?;
        account.hold_home(Hold::Keep)?;
        let client = account.client(self.name)?;
        let group = account.open(&client, link.group, || client.invited(&link))?;
        // In a group that has been read before, the link's streams go on where they stopped, and
        // the others are left to `tail --resume`.
        let invited = || link.doors().into_iter().map(|(stream, _)| stream).collect();
        let selection = Selection {
            only: group.has_been_read().then(invited),
            skips_movements: true,
            ..<_>::default()
        };
        account.joins().begin(&link);
        let view = View { tail: None, ..View::default() };
        let joining = group.select(Some(&link), &view, selection.clone()).await;
        match &joining {
            Ok(session) => account.saw(session.snapshot()),
            // It may fail after its verdict, and a change of home must still find the group.
            Err(_) if group.state().heads().next().is_some() => account.keep_group(),
            Err(_) => {}
        }
        if group.state().heads().next().is_some() {
            account.set_list_due(true);
        }
        // A signal may end the command while it prints. `finish` reports what cannot be saved.
        if account.save().is_ok() {
            account.joins().end(link.group);
        }
        account.release_home();
        let session = joining.map_err(|error| match Failure::from(error) {
            failure if failure.kind != Kind::Unreachable => failure,
            failure => failure.next("`guildhall invite diagnose LINK` shows what each source says"),
        })?;
        let snapshot = session.snapshot().clone();
        let refused = refused_circles(&link, &snapshot);
        if snapshot.refusals().all(|refusal| refusal.is_some()) && refused.is_err() {
            return refused;
        }
        let tenure = snapshot.statement().value.tenure;
        let streams = crate::visit::own_streams(&snapshot);
        let joined = format!("Joined {}, verified up to tenure {tenure}", link.group);
        let mut printed = output.emit_lines(
            json!({
                "group": link.group,
                "tenure": tenure,
                "streams": streams.clone().map(stream_json).collect::<Vec<_>>(),
            }),
            [joined.clone()].into_iter().chain(streams.map(stream_line)),
        );
        if printed.is_ok() {
            printed = follow(account, session, selection, Until::Ended).await.map(drop);
        }
        // The user is in, whatever became of the output. What was not printed stays unread.
        match printed {
            Err(failure) if failure.kind == Kind::Local => {
                output.warn(format_args!("{joined}; {}", failure.cause));
            }
            Err(failure) if failure.kind == Kind::OutputClosed => {}
            printed => printed.map_err(Failure::after_change)?,
        }
        account.deposit().await;
        account.prompt();
        refused.map_err(|failure| Failure { kind: Kind::PartlyDone, ..failure.after_change() })
    }
}

/// Fails if the join has left the user out of any of the link's circles.
fn refused_circles(link: &InviteLink, snapshot: &VerifiedSnapshot) -> Outcome {
    let verdicts = link.doors().into_iter().map(|(stream, _)| stream).zip(snapshot.refusals());
    let (circles, refusals): (Vec<_>, Vec<_>) = verdicts
        .filter(|(stream, it)| {
            snapshot.stream(*stream).is_none() && *it != Some(Refusal::AlreadyMember)
        })
        .filter_map(|(stream, refusal)| Some((short(stream), refusal?)))
        .unzip();
    let Some(&refusal) = refusals.first() else { return Ok(()) };
    let failure = Failure::from(Error::from(refusal));
    let cause =
        format!("the link has not put you in circle {}: {}", circles.join(" or "), failure.cause);
    Err(Failure { cause, ..failure })
}

#[derive(clap::Subcommand)]
pub enum InviteCommand {
    /// Print a new invite link. One to a circle alone works for members of the group only
    Create {
        /// GROUP or GROUP/CIRCLE
        place: Place,
        /// Also invite to this circle. May be repeated
        #[arg(long, value_name = "CIRCLE")]
        with: Vec<String>,
        /// How long it admits anyone. With `--lasting`, the default is for good
        #[arg(long, value_name = "TIME", default_value = "7d", value_parser = values::duration)]
        #[arg(default_value_if("lasting", "true", "49000d"))]
        expires: Duration,
        /// How many it admits [default: any number]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        uses: Option<u32>,
        /// How many it admits in a minute [default: any number]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        rate: Option<u32>,
        /// As the group's owner: make it the group's own, so that it outlasts a change of your key or of the owner
        #[arg(long, conflicts_with = "with")]
        lasting: bool,
    },
    /// Turn a link into one that admits one key, once, until a time. It asks no server
    Pass(super::door::Pass),
    /// As the group's owner, make an invite the group's own, even one that has died with its maker's key
    Keep {
        #[command(flatten)]
        invite: Named,
        /// Have it end with its maker's key and right again
        #[arg(long)]
        undo: bool,
    },
    /// List a stream's invites and offers, with their makers
    List {
        /// GROUP or GROUP/CIRCLE
        place: Place,
    },
    /// Withdraw an invite or an offer
    Revoke(Named),
    /// Have an invite admit nobody until it is resumed
    Pause(Named),
    /// Have a paused invite admit again
    Resume(Named),
    /// Set how many an invite admits in a minute
    Rate {
        #[command(flatten)]
        invite: Named,
        /// A number, or `off`
        #[arg(value_parser = values::count)]
        per_minute: values::OrOff,
    },
    /// Ask each of a link's sources on its own, and then the authority. It joins nothing
    Diagnose(Pasted),
}

#[derive(clap::Args)]
pub struct Named {
    /// GROUP or GROUP/CIRCLE
    place: Place,
    /// Its link, or its id from `invite list`. Either stands for all the link's invites
    invite: String,
}

impl InviteCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        match self {
            Self::Create { place, with, expires, uses, rate, lasting } => {
                if lasting && place.circle.is_some() {
                    return Err(only_the_group());
                }
                let visit = account.visit(&place).await?;
                let mut streams = vec![visit.stream];
                for circle in with {
                    streams.push(visit.find_circle(&circle)?);
                }
                streams.sort();
                streams.dedup();
                // Or the invites to the other streams would be published, with no link to use them.
                let mut states = streams.iter().filter_map(|id| visit.snapshot.stream(*id));
                if states.any(|stream| stream.member().role == Role::Member) {
                    return Err(Error::Refused(Refusal::NotAllowed).into());
                }
                let link = match lasting {
                    true => visit.group.lasting_invite(expires, uses).await?,
                    false => visit.group.invite(&streams, expires, uses).await?,
                };
                // Nobody has the link yet.
                for (stream, key) in link.invites.iter().filter(|_| rate.is_some()) {
                    let rated = visit.group.rate_invite(*stream, key.public(), rate).await;
                    rated.map_err(|error| Failure::from(error).after_change())?;
                }
                let ids = link
                    .invites
                    .iter()
                    .map(|(stream, key)| json!({ "stream": stream, "invite": key.public() }));
                let value = json!({ "link": link.to_string(), "invites": ids.collect::<Vec<_>>() });
                // The link is a secret, so it does not go to standard error as a receipt would.
                account.output.emit(value, &link).map_err(|failure| {
                    failure.next("the invite was published, but its link is lost: create another")
                })
            }
            Self::Pass(pass) => pass.run(account.output),
            Self::Keep { invite, undo } => {
                let visit = account.visit(&invite.place).await?;
                let invites = named_invites(&visit, &invite.invite).await?;
                let wide = invites.iter().find(|it| it.0 == visit.group.id().stream());
                let receipt =
                    visit.group.keep_invite(wide.ok_or_else(only_the_group)?.1, !undo).await?;
                saved(account.output, if undo { "Given back" } else { "Kept" }, receipt);
                if invites.len() > 1 && !undo {
                    account
                        .output
                        .warn("the link's invites to circles still end with their maker's key");
                }
                Ok(())
            }
            Self::List { place } => invite_list::run(account, &place).await,
            Self::Revoke(invite) => {
                change(account, invite, "Revoked", |key| Content::Revoke { key }).await
            }
            Self::Pause(invite) => {
                let content = |key| Content::PauseInvite { key, is_paused: true };
                change(account, invite, "Paused", content).await
            }
            Self::Resume(invite) => {
                let content = |key| Content::PauseInvite { key, is_paused: false };
                change(account, invite, "Resumed", content).await
            }
            Self::Rate { invite, per_minute } => {
                let content = |key| Content::RateInvite { key, per_minute: per_minute.0 };
                change(account, invite, "Rate set", content).await
            }
            Self::Diagnose(link) => diagnose(account, &link.parse()?).await,
        }
    }
}

fn only_the_group() -> Failure {
    Failure::usage("only an invite to the group can be the group's own").next("name GROUP")
}

async fn change(
    account: &mut Account,
    named: Named,
    done: &str,
    content: impl Fn(PublicKey) -> Content,
) -> Outcome {
    let visit = account.visit(&named.place).await?;
    let invites = named_invites(&visit, &named.invite).await?;
    // One that fails must not leave the link's others standing.
    let (mut has_changed, mut errors) = (false, Vec::new());
    for (stream, key) in invites {
        match visit.group.write(stream, content(key)).await {
            Ok(receipt) => {
                saved(account.output, done, receipt);
                has_changed = true;
            }
            Err(error) => errors.push(error),
        }
    }
    // One that is gone already admits nobody, which is all that was asked.
    errors.retain(|error| !has_changed || *error != Error::Refused(Refusal::NoSuchTarget));
    let failures = errors.into_iter().map(Failure::from);
    match failures.min_by_key(|it| (it.kind != Kind::OutcomeUnknown, it.kind == Kind::Refused)) {
        None => Ok(()),
        Some(failure) if has_changed => Err(failure.after_change()),
        Some(failure) => Err(failure),
    }
}

async fn diagnose(account: &Account, link: &InviteLink) -> Outcome {
    account.ensure_key()?;
    let Diagnosis { sources, chain, authority } = account.client(None)?.diagnose(link).await;
    let output = account.output;
    output
        .note(format_args!("The link is to group {}, made in tenure {}.", link.group, link.tenure));
    let newest = chain.map(|chain| *chain.current());
    for SourceReport { hint, is_home, elapsed, tenure } in sources {
        let finding = match &tenure {
            Ok(tenure) if Some(*tenure) == newest => {
                format!(
                    "its chain verifies up to tenure {}, at {}",
                    tenure.number,
                    short(tenure.server)
                )
            }
            Ok(tenure) => {
                format!("its chain verifies, but is stale: it ends at tenure {}", tenure.number)
            }
            Err(fault) => fault.to_string(),
        };
        let (role, elapsed_ms) =
            (if is_home { "home" } else { "hint" }, elapsed.as_millis() as u64);
        let addresses = hint.addresses.join(",");
        output.emit(
            json!({
                "source": role,
                "server": hint.to_string(),
                "elapsed_ms": elapsed_ms,
                "tenure": tenure.as_ref().ok().map(|tenure| tenure.number),
                "fault": tenure.as_ref().err().map(ToString::to_string),
            }),
            format_args!(
                "{role} {} at {addresses} ({elapsed_ms} ms): {finding}",
                short(hint.server)
            ),
        )?;
    }
    let (time, tenure) = (authority?, newest.expect("an authority is known by its chain"));
    output.emit(
        json!({ "authority": tenure.server, "tenure": tenure.number, "time": time }),
        format_args!(
            "The link leads to the authority, {}. `guildhall preview` shows whether it still admits anyone.",
            short(tenure.server)
        ),
    )
}
