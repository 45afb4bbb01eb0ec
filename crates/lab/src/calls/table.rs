//! Repeats a measurement, and prints one row for it.

use std::time::{Duration, Instant};

const REPEATS_MAX: usize = 21;
/// A slow call is not repeated once it has taken this long in all.
const ROW_TIME: Duration = Duration::from_secs(1);
/// Lets the servers fall idle between calls.
pub const GAP: Duration = Duration::from_millis(20);

pub fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

pub fn print_row(name: &str, unit: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    let count = values.len();
    let digits = if unit == "ms" { 2 } else { 0 };
    let [median, least, most] = [count / 2, 0, count - 1].map(|index| values[index]);
    println!(
        "{name:<44} {median:>10.digits$} {least:>10.digits$} {most:>10.digits$} {unit:<2} n={count}"
    );
}

/// `call` returns the time that counts, which leaves out its preparation and its checks.
pub async fn repeat(
    name: &str,
    mut call: impl AsyncFnMut() -> anyhow::Result<Duration>,
) -> anyhow::Result<()> {
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.len() < REPEATS_MAX && began.elapsed() < ROW_TIME {
        tokio::time::sleep(GAP).await;
        times.push(milliseconds(call().await.map_err(|error| error.context(name.to_owned()))?));
    }
    print_row(name, "ms", times);
    Ok(())
}

pub async fn timed<T, E>(call: impl Future<Output = Result<T, E>>) -> Result<(T, Duration), E> {
    let began = Instant::now();
    Ok((call.await?, began.elapsed()))
}
