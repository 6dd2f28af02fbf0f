//! The roofline of the SQL job: the standard workload's statements, compiled once, on plain SQLite databases in
//! memory (journal/sql-cpu.md). `cargo run --release -p flotilla-sqlite --example plain_cost`

use std::hint::black_box;
use std::sync::Mutex;
use std::time::{Duration, Instant};

// Our build of SQLite.
use flotilla_sqlite as _;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rusqlite::{Connection, Result};

const REQUEST_COUNT: u32 = 100_000;
const INITIAL_ROW_COUNT: i64 = 4;
const PAYLOAD: [u8; 8192] = [1; _];
const SCHEMA: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, version, history, write_number, size, tag, payload);
    CREATE INDEX items_by_tag ON items (tag);
    CREATE TABLE events (id INTEGER PRIMARY KEY, item_id); CREATE INDEX events_by_item ON events (item_id)";
const INSERT: &str = "INSERT INTO items VALUES (NULL, 0, 0, 0, 0, ?, ?)";
const UPDATE: &str = "UPDATE items SET version = version + 1, tag = ?, payload = ? WHERE id = ?";
const SELECT: &str = "SELECT items.id, version, history, write_number, size, tag, payload, item_id
    FROM items LEFT JOIN events USING (id) WHERE items.id >= ? ORDER BY items.id LIMIT 1";

type Request = fn(&Connection, &mut SmallRng) -> Result<()>;

fn draw_payload(rng: &mut SmallRng) -> &'static [u8] {
    &PAYLOAD[..rng.random_range(1024..=PAYLOAD.len())]
}

fn draw_row(connection: &Connection, rng: &mut SmallRng) -> i64 {
    rng.random_range(1..=connection.last_insert_rowid())
}

fn insert_row(connection: &Connection, rng: &mut SmallRng) -> Result<()> {
    connection.prepare_cached(INSERT)?.execute((rng.random::<u32>(), draw_payload(rng))).map(drop)
}

fn update_row(connection: &Connection, rng: &mut SmallRng) -> Result<()> {
    let arguments = (rng.random::<u32>(), draw_payload(rng), draw_row(connection, rng));
    connection.prepare_cached(UPDATE)?.execute(arguments).map(drop)
}

fn commit_rows(connection: &Connection, rng: &mut SmallRng) -> Result<()> {
    match rng.random_range(0..5) {
        0 | 1 => insert_row(connection, rng),
        2 | 3 => update_row(connection, rng),
        _ => {
            connection.prepare_cached("BEGIN")?.execute([])?;
            insert_row(connection, rng)?;
            update_row(connection, rng)?;
            let event = "INSERT INTO events VALUES (last_insert_rowid(), 1)";
            connection.prepare_cached(event)?.execute([])?;
            connection.prepare_cached("COMMIT")?.execute([]).map(drop)
        }
    }
}

fn read_row(connection: &Connection, rng: &mut SmallRng) -> Result<()> {
    connection.prepare_cached(SELECT)?.query_row([draw_row(connection, rng)], |row| {
        (0..8).try_for_each(|index| row.get_ref(index).map(|value| _ = black_box(value)))
    })
}

fn create_database(rng: &mut SmallRng) -> Result<Mutex<Connection>> {
    let connection = Connection::open_in_memory()?;
    connection.execute_batch(SCHEMA)?;
    (0..INITIAL_ROW_COUNT).try_for_each(|_| insert_row(&connection, rng))?;
    Ok(Mutex::new(connection))
}

/// Returns the mean time of a request under its database's lock. The databases have a Zipf exponent of about 1.
fn time_requests(databases: &[Mutex<Connection>], thread_count: u32, request: Request) -> Duration {
    let run_thread = |seed| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let times = (0..REQUEST_COUNT / thread_count).map(|_| {
            let index = (databases.len() as f64 + 1.0).powf(rng.random()) as usize - 1;
            let connection = databases[index].lock().expect("no thread panics");
            let start_time = Instant::now();
            request(&connection, rng).expect("the statements are valid");
            start_time.elapsed()
        });
        times.sum::<Duration>()
    };
    std::thread::scope(|scope| {
        let seeds = 0..u64::from(thread_count);
        let threads = Vec::from_iter(seeds.map(|seed| scope.spawn(move || run_thread(seed))));
        threads.into_iter().map(|thread| thread.join().expect("no thread panics")).sum::<Duration>()
            / REQUEST_COUNT
    })
}

fn main() -> Result<()> {
    let rng = &mut SmallRng::seed_from_u64(0);
    for (database_count, thread_count) in [(1, 1), (2000, 1), (2000, 4)] {
        let databases: Vec<_> =
            (0..database_count).map(|_| create_database(rng)).collect::<Result<_>>()?;
        let [read_time, commit_time] =
            [read_row, commit_rows].map(|request| time_requests(&databases, thread_count, request));
        println!(
            "{database_count} databases, {thread_count} threads: read {read_time:.1?}, commit {commit_time:.1?}"
        );
    }
    Ok(())
}
