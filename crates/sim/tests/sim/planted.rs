//! A checker that cannot fail proves nothing. Each fault planted here must be named.

use std::process::Command;

use guildhall_protocol::verify;
use guildhall_sim::{Rule, Violation, run_focused};
use {guildhall_log as log, guildhall_server as server};

/// Runs seeds on this thread, where the fault is, until one breaks `rule` with a `sign` of why.
/// A `focus` on what exposes the fault shortens the search.
fn assert_breaks(focus: &str, rule: Rule, sign: &str) {
    let run = |seed| run_focused(seed, focus).violations;
    let is_it = |found: &Violation| found.rule == rule && found.detail.contains(sign);
    let found = (0..200).find_map(|seed| Some((seed, run(seed).into_iter().find(is_it)?)));
    let (seed, violation) = found.unwrap_or_else(|| panic!("no seed broke {rule:?}"));
    log::planted::set(None);
    server::planted::set(None);
    verify::planted::set(None);
    println!("seed {seed}: {violation}");
    assert_eq!(run(seed), [], "seed {seed} fails without the fault too");
}

#[test]
fn acknowledging_before_a_quorum_loses_a_saved_commit() {
    log::planted::set(Some(log::planted::Fault::AcknowledgeBeforeQuorum));
    assert_breaks("Amnesia", Rule::Saved, "");
}

#[test]
fn starting_without_the_start_rule_loses_a_saved_commit() {
    log::planted::set(Some(log::planted::Fault::SkipStartRule));
    assert_breaks("Amnesia", Rule::Saved, "");
}

#[test]
fn logs_with_one_name_mix_with_disks_that_began_empty_and_stop_their_server() {
    log::planted::set(Some(log::planted::Fault::OneName));
    assert_breaks("Unmounted", Rule::Live, "does not serve");
}

#[test]
fn copies_that_pass_for_the_disks_lose_a_saved_commit() {
    log::planted::set(Some(log::planted::Fault::TrustCopies));
    assert_breaks("OldCopies", Rule::Saved, "");
}

#[test]
fn a_volume_that_passes_for_its_replacement_loses_a_saved_commit() {
    log::planted::set(Some(log::planted::Fault::IgnoreWatermarks));
    assert_breaks("OldVolume", Rule::Saved, "");
}

#[test]
fn a_last_voter_that_commits_alone_gives_receipts_from_one_disk() {
    log::planted::set(Some(log::planted::Fault::CommitAlone));
    assert_breaks("Lineups", Rule::Saved, "is only in the zones");
}

#[test]
fn judging_by_the_voters_that_an_old_disk_names_serves_that_disk() {
    log::planted::set(Some(log::planted::Fault::JudgeByPresentVoters));
    assert_breaks("Lineups", Rule::Saved, "disks that have gone back gave a receipt");
}

#[test]
fn a_fellow_that_has_run_on_and_waives_the_witness_has_old_disks_served() {
    server::planted::set(Some(server::planted::Fault::StartOnlyOnce));
    assert_breaks("Lineups", Rule::Saved, "disks that have gone back gave a receipt");
}

#[test]
fn a_learner_that_lets_applied_entries_be_replaced_gives_false_receipts() {
    log::planted::set(Some(log::planted::Fault::ReplaceApplied));
    assert_breaks("LearnersAhead", Rule::Saved, "is not in the history");
}

#[test]
fn heads_read_stream_by_stream_are_not_atomic() {
    server::planted::set(Some(server::planted::Fault::HeadsStreamByStream));
    assert_breaks("Zigzag", Rule::Atomic, "");
}

#[test]
fn a_released_server_that_keeps_serving_is_not_current() {
    server::planted::set(Some(server::planted::Fault::ServeAfterRelease));
    assert_breaks("WakeUp", Rule::Current, "");
}

#[test]
fn a_home_that_takes_a_replayed_open_lets_a_former_authority_read_on() {
    server::planted::set(Some(server::planted::Fault::HomeSkipsSecret));
    assert_breaks("ReplayOpen", Rule::Private, "a dishonest server learned");
}

#[test]
fn a_home_that_takes_a_forged_open_lets_a_former_authority_read_on() {
    server::planted::set(Some(server::planted::Fault::HomeSkipsSignature));
    assert_breaks("ForgeOpen", Rule::Private, "a dishonest server learned");
}

#[test]
fn a_tenure_that_goes_by_its_number_answers_what_was_sent_to_a_rival() {
    server::planted::set(Some(server::planted::Fault::TenureByNumber));
    assert_breaks("KeepOrder", Rule::Private, "a dishonest server learned");
}

#[test]
fn a_client_that_knows_only_one_branch_is_locked_out_by_a_second_release() {
    verify::planted::set(Some(verify::planted::Fault::OneBranch));
    assert_breaks("OfferTwice", Rule::Live, "a new link leaves a member on a rival");
}

#[test]
fn servers_that_yield_to_no_rival_both_govern_after_a_partition() {
    verify::planted::set(Some(verify::planted::Fault::NobodyYields));
    assert_breaks("Partitions", Rule::OneHistory, "govern a minute after a partition");
}

#[test]
fn a_page_that_is_not_signed_for_brings_purged_text_back() {
    verify::planted::set(Some(verify::planted::Fault::PagesUnsigned));
    assert_breaks("RestorePurgedText", Rule::Withheld, "");
}

#[test]
fn a_purge_with_no_warrant_puts_a_false_commit_in_a_tail() {
    verify::planted::set(Some(verify::planted::Fault::NoWarrants));
    assert_breaks("PuppetPurge", Rule::OneHistory, "");
}

#[test]
fn dropping_a_log_at_a_hole_takes_its_server_down_for_good() {
    log::planted::set(Some(log::planted::Fault::DropLogAtHole));
    assert_breaks("Flicker", Rule::Live, "");
}

#[test]
fn a_failed_import_that_leaves_a_retry_makes_an_honest_target_lie() {
    server::planted::set(Some(server::planted::Fault::FailedImportLeavesRetries));
    assert_breaks("WrongStep", Rule::Honest, "the receipt is not for the entry");
}

#[test]
fn believing_a_seal_on_any_tree_gets_an_honest_source_blamed() {
    verify::planted::set(Some(verify::planted::Fault::SealOnAnyTree));
    assert_breaks("RebuildHistory", Rule::Honest, "does not descend");
}

#[test]
fn believing_a_head_on_any_past_takes_another_history() {
    verify::planted::set(Some(verify::planted::Fault::HeadOnAnyPast));
    assert_breaks("RebuildHistory", Rule::OneHistory, "gave up a true head");
}

#[test]
fn forgetting_a_stream_on_the_authoritys_word_takes_another_history() {
    verify::planted::set(Some(verify::planted::Fault::ForgetStreamsLeft));
    assert_breaks("RebuildHistory", Rule::OneHistory, "gave up a true head");
}

#[test]
fn signing_a_refusal_of_a_spoilt_signature_lets_a_home_refuse_its_user() {
    server::planted::set(Some(server::planted::Fault::RefuseSpoiltSignature));
    assert_breaks("AlterField", Rule::Honest, "check the key that signed it");
}

/// Cargo unifies features across a build, but leaves out those that only tests ask for.
#[test]
fn no_program_is_built_with_planted_faults() {
    let mut tree = Command::new(env!("CARGO"));
    tree.args(["tree", "--offline", "--workspace", "--edges", "no-dev", "--format", "{p} [{f}]"]);
    let output = tree.output().unwrap();
    let packages = String::from_utf8_lossy(&output.stdout);
    assert!(packages.contains("guildhall-server v"), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(packages.lines().find(|line| line.contains("planted")), None);
}

#[test]
fn a_skip_that_is_not_counted_hides_a_message() {
    verify::planted::set(Some(verify::planted::Fault::SkipsUncounted));
    assert_breaks("SkipMessage", Rule::NoGaps, "left out slot");
}
