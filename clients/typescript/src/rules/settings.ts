// The part of the fold that a reader runs.

import { check } from "../lie.js";
import type { Entry, Setting } from "../wire/entries.js";
import { withinLimits } from "../wire/extensions.js";
import { FORMAT_3, type Settings } from "../wire/state.js";
import { keysFit, LIMITS } from "./limits.js";
import { rulesAfter } from "./moderation.js";
import { indexOf } from "./positions.js";
import { singles } from "./text.js";

export function settingsAfter(before: Settings, entry: Entry, position: bigint): Settings {
  const [{ content, annex }, rules] = [entry, rulesAfter(before.rules, entry)];
  const [cover, [ofName, ofTopic]] = [annex.covers[0], before.namings];
  const [naming, set] = [cover ? { position, cover } : null, content.kind === "Set" ? content.value.kind : null];
  let settings = rules === before.rules ? before : { ...before, rules };
  if (content.kind === "Create" || set === "Name") settings = { ...settings, namings: [naming, ofTopic] };
  if (set === "Topic") settings = { ...settings, namings: [ofName, naming] };
  const purged = singles(content).map((it) => indexOf(before.jumps, it));
  if (ofName && purged.includes(ofName.position)) settings = { ...settings, name: "", namings: [null, ofTopic] };
  if (ofTopic && purged.includes(ofTopic.position))
    settings = { ...settings, topic: "", namings: [settings.namings[0], null] };
  switch (content.kind) {
    case "Create":
      return withSetting({ ...settings, name: content.name }, { kind: "History", value: content.history }, position);
    case "BeginChannel":
      return withSetting(settings, { kind: "History", value: content.value }, position);
    case "Set":
      return withSetting(settings, content.value, position);
    case "Seal":
      return { ...settings, seal: position };
    case "Upgrade":
      return { ...settings, format: settings.format + 1 };
    case "Loss": {
      const losses = [...settings.losses, content.first_lost];
      check(losses.length <= LIMITS.records, "Settings");
      return { ...settings, format: Math.max(settings.format, FORMAT_3), seal: null, losses };
    }
    case "Jump":
      return { ...settings, jumps: [...settings.jumps, { index: position, position: content.position }] };
    case "Close":
      return { ...settings, closed: content.value };
    default:
      return settings;
  }
}

function withSetting(settings: Settings, setting: Setting, position: bigint): Settings {
  switch (setting.kind) {
    case "Name":
      return { ...settings, name: setting.value };
    case "Topic":
      return { ...settings, topic: setting.value };
    case "History":
      return { ...settings, full_since: setting.value === "Full" ? (settings.full_since ?? position) : null };
    case "RetentionS":
      return { ...settings, retention_s: setting.value };
    case "KeysOpen":
      return { ...settings, keys_open: setting.value };
    case "Rule":
      return settings;
    case "Later": {
      const others = settings.extensions.filter(({ tag }) => tag !== setting.value.tag);
      const extensions =
        setting.value.value.length > 0 ? [...others, setting.value].sort((a, b) => a.tag - b.tag) : others;
      check(withinLimits(extensions), "Settings");
      return { ...settings, extensions };
    }
    case "Key": {
      const keys = new Map(settings.keys);
      if (setting.value) keys.set(setting.name, setting.value);
      else keys.delete(setting.name);
      check(keysFit(keys), "Settings");
      return { ...settings, keys };
    }
  }
}
