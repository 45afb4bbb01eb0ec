//! Join latency over time, as SVG, with handoffs and faults marked.

use super::samples::{Samples, joins, latency};
use crate::plan::{Micros, Plan, SECOND};
use crate::record::{Purpose, Record, Visit};

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 420.0;
const MARGIN: f64 = 64.0;
const BUCKETS_MAX: usize = 200;
const JOINS_PER_BUCKET_MIN: usize = 10;
const MARKS_MAX: usize = 40;
const LINES: [(usize, &str, &str); 3] =
    [(100, "max", "#9aa0a6"), (99, "p99", "#c5221f"), (50, "p50", "#1a73e8")];

/// Time runs to the right, and latency upwards on a logarithmic scale from 1 ms.
struct Axes {
    duration: Micros,
    decades: i32,
}

impl Axes {
    fn x(&self, at: Micros) -> f64 {
        MARGIN + (at as f64 / self.duration as f64).clamp(0.0, 1.0) * (WIDTH - 2.0 * MARGIN)
    }

    fn y(&self, ms: f64) -> f64 {
        let share = (ms.log10() / f64::from(self.decades)).clamp(0.0, 1.0);
        HEIGHT - MARGIN - share * (HEIGHT - 2.0 * MARGIN)
    }

    fn grid(&self) -> String {
        let mut svg = String::new();
        for ms in (0..=self.decades).map(|decade| 10_f64.powi(decade)) {
            let (y, right) = (self.y(ms), WIDTH - MARGIN);
            svg += &format!("<path d='M{MARGIN} {y:.1}H{right}' stroke='#ddd'/>\n");
            let label = if ms < 1e3 { format!("{ms} ms") } else { format!("{} s", ms / 1e3) };
            svg += &text(MARGIN - 6.0, y + 4.0, "end", "#444", &label);
        }
        for at in (0..=10).map(|tenth| self.duration * tenth / 10) {
            let label = format!("{} s", (at * 10 / SECOND) as f64 / 10.0);
            svg += &text(self.x(at), HEIGHT - MARGIN + 18.0, "middle", "#444", &label);
        }
        svg
    }

    fn band(&self, row: usize, from: Micros, to: Micros, colour: &str, label: &str) -> String {
        let (left, height) = (self.x(from), HEIGHT - 2.0 * MARGIN);
        let width = (self.x(to) - left).max(1.5);
        let place = format!("x='{left:.1}' y='{MARGIN}' width='{width:.1}' height='{height}'");
        format!("<rect {place} fill='{colour}' opacity='0.2'/>\n")
            + &text(left, MARGIN - 4.0 - 12.0 * (row % 2) as f64, "start", colour, label)
    }
}

fn text(x: f64, y: f64, anchor: &str, colour: &str, words: &str) -> String {
    let words = words.replace('&', "&amp;").replace('<', "&lt;").replace(char::is_control, " ");
    format!("<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}' fill='{colour}'>{words}</text>\n")
}

/// Draws percentiles of joins by time of arrival, without slow clients and misleading locators.
/// Unfinished joins lie on the top edge. `downs` are the outages of replicas that are run by hand.
pub fn plot(plan: &Plan, record: &Record, downs: &[(Micros, Micros)]) -> String {
    let is_plain = |join: &&Visit| {
        matches!(join.purpose, Purpose::Join { misled: false, .. })
            && plan.slowness(join.user).is_none()
    };
    let joins = Vec::from_iter(joins(plan, record).into_iter().filter(is_plain));
    let count = (joins.len() / JOINS_PER_BUCKET_MIN).clamp(1, BUCKETS_MAX);
    let width = plan.duration() / count as Micros + 1;
    let mut buckets = vec![Vec::new(); count];
    for join in &joins {
        buckets[((join.scheduled / width) as usize).min(count - 1)].push(latency(join));
    }
    let buckets = Vec::from_iter(buckets.into_iter().map(Samples::from_iter));
    let worst_ms = buckets.iter().filter_map(Samples::max_ms).fold(100.0, f64::max);
    let axes = Axes { duration: plan.duration(), decades: worst_ms.min(1e5).log10().ceil() as i32 };
    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {HEIGHT}' \
         font-family='sans-serif' font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n"
    );
    let title = format!("{}: latency of {} joins, by arrival", plan.scenario.name, joins.len());
    svg += &(text(WIDTH / 2.0, 20.0, "middle", "#000", &title) + &axes.grid());
    let handoffs =
        record.handoffs.iter().map(|one| (one.requested, one.ended, "#188038", "handoff"));
    let faults = record.faults.iter().map(|fault| {
        let name = plan.scenario.faults[fault.block].kind.name();
        (fault.began, fault.ended.unwrap_or(fault.began), "#e37400", name)
    });
    let downs = downs.iter().map(|(from, to)| (*from, *to, "#9334e6", "replica down"));
    let mut marks = Vec::from_iter(faults.chain(downs).chain(handoffs).take(MARKS_MAX));
    marks.sort();
    for (row, (from, to, colour, label)) in marks.into_iter().enumerate() {
        svg += &axes.band(row, from, to, colour, label);
    }
    for (row, (percent, name, colour)) in (0..).zip(LINES) {
        let points = String::from_iter((0..).zip(&buckets).filter_map(|(index, bucket)| {
            let y = axes.y(bucket.percentile_ms(percent)?);
            Some(format!("{:.1},{y:.1} ", axes.x(index * width + width / 2)))
        }));
        svg += &format!("<polyline points='{points}' fill='none' stroke='{colour}'/>\n");
        svg += &text(
            WIDTH - MARGIN + 8.0,
            MARGIN + 12.0 + 16.0 * f64::from(row),
            "start",
            colour,
            name,
        );
    }
    svg + "</svg>\n"
}
