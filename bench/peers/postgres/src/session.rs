//! One connection with prepared statements. All tenants share two tables.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use flotilla_load::data::content::{Payload, WriteKey};
use flotilla_load::data::ledger::{Commit, ObservedRow, check_content};
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryFutureExt};
use tokio_postgres::{Client, NoTls, Row, Statement};

const CREATE_SCHEMA: &str = "
    DROP TABLE IF EXISTS items, events;
    CREATE TABLE items (tenant bigint, id bigint, version bigint NOT NULL, history bigint NOT NULL,
        write_number bigint NOT NULL, size bigint NOT NULL, tag bigint NOT NULL,
        text_payload text, blob_payload bytea, PRIMARY KEY (tenant, id));
    CREATE INDEX ON items (tenant, tag);
    CREATE TABLE events (tenant bigint, id bigint, item_id bigint NOT NULL, PRIMARY KEY (tenant, id));
    CREATE INDEX ON events (tenant, item_id)";
const INSERT_ITEM: &str = "INSERT INTO items VALUES ($1, $2, 0, 0, 0, $3, $4, $5, $6)";
const UPDATE_ITEM: &str = "UPDATE items SET version = version + 1, history = history + $7, \
    write_number = $8, size = $3, tag = $4, text_payload = $5, blob_payload = $6 \
    WHERE tenant = $1 AND id = $2";
const INSERT_EVENT: &str = "INSERT INTO events VALUES ($1, $2, $3)";
const SELECT_ITEMS: &str = "SELECT id, version, history, write_number, size, tag, text_payload, \
    blob_payload, item_id FROM items LEFT JOIN events USING (tenant, id) WHERE tenant = $1";

#[derive(Clone, Copy)]
pub struct Tenant {
    pub id: i64,
    pub seed: u64,
}

pub struct Session {
    client: Client,
    begin: Statement,
    commit: Statement,
    insert_item: Statement,
    update_item: Statement,
    insert_event: Statement,
    select_item: Statement,
}

pub async fn connect(url: &str) -> Result<Client> {
    let (client, connection) =
        tokio_postgres::connect(url, NoTls).await.context("cannot connect to --url")?;
    tokio::spawn(connection);
    Ok(client)
}

pub async fn create_schema(client: &Client) -> Result<()> {
    Ok(client.batch_execute(CREATE_SCHEMA).await?)
}

impl Session {
    pub async fn open(url: &str) -> Result<Self> {
        let client = connect(url).await?;
        Ok(Self {
            begin: client.prepare("BEGIN").await?,
            commit: client.prepare("COMMIT").await?,
            insert_item: client.prepare(INSERT_ITEM).await?,
            update_item: client.prepare(UPDATE_ITEM).await?,
            insert_event: client.prepare(INSERT_EVENT).await?,
            select_item: client.prepare(&format!("{SELECT_ITEMS} AND id = $2")).await?,
            client,
        })
    }

    /// Pipelines the statements, so that a transaction takes one round trip, like a Hrana batch.
    pub async fn write_commit(
        &self,
        tenant: Tenant,
        commit: &Commit,
        sizes: &RangeInclusive<u32>,
    ) -> Result<()> {
        let inserts = commit.inserted_rows.clone().map(|row| (row, 0));
        let updates = commit.updates.iter().map(|update| (update.row, update.write_number));
        let mut statements: Vec<BoxFuture<Result<()>>> = inserts
            .chain(updates)
            .map(|(row, write_number)| self.write_row(tenant, row, write_number, sizes).boxed())
            .collect();
        if let Some(target) = commit.get_event_target() {
            let ids = [tenant.id, commit.inserted_rows.start.into(), target.into()];
            let insert = self.client.execute_raw(&self.insert_event, ids);
            statements.push(insert.map_ok(drop).err_into().boxed());
        }
        if statements.len() > 1 {
            let execute = |statement| self.client.execute(statement, &[]).map_ok(drop).err_into();
            statements.insert(0, execute(&self.begin).boxed());
            statements.push(execute(&self.commit).boxed());
        }
        try_join_all(statements).await.map(drop)
    }

    /// A `write_number` of 0 inserts the row.
    async fn write_row(
        &self,
        tenant: Tenant,
        row: u32,
        write_number: u32,
        sizes: &RangeInclusive<u32>,
    ) -> Result<()> {
        let key = WriteKey::new(tenant.seed, row, write_number);
        let size = key.choose_size(sizes);
        let (text, blob) = match key.generate_payload(size) {
            Payload::Text(text) => (Some(text), None),
            Payload::Blob(base64) => (None, Some(BASE64_STANDARD.decode(base64)?)),
        };
        let (tag, term) = (key.get_tag(size) as i64, key.get_history_term() as i64);
        let [row, size, number] = [row, size, write_number].map(i64::from);
        let parameters =
            [&tenant.id as _, &row as _, &size as _, &tag as _, &text as _, &blob as _];
        let row_count = match write_number {
            0 => self.client.execute(&self.insert_item, &parameters).await?,
            _ => {
                let parameters = [&parameters[..], &[&term, &number]].concat();
                self.client.execute(&self.update_item, &parameters).await?
            }
        };
        ensure!(row_count == 1, "a write to row {row} changed {row_count} rows, expected 1");
        Ok(())
    }

    pub async fn read_row(&self, tenant: Tenant, row: u32) -> Result<Option<ObservedRow>> {
        let values =
            self.client.query_opt(&self.select_item, &[&tenant.id, &i64::from(row)]).await?;
        values.map(|values| Ok(decode_row(tenant, &values)?.1)).transpose()
    }

    pub async fn read_all_rows(&self, tenant: Tenant) -> Result<BTreeMap<u32, ObservedRow>> {
        let rows = self.client.query(SELECT_ITEMS, &[&tenant.id]).await?;
        rows.iter().map(|values| decode_row(tenant, values)).collect()
    }
}

/// Checks the row's content. Returns its id too.
fn decode_row(tenant: Tenant, values: &Row) -> Result<(u32, ObservedRow)> {
    let [row, version, history, write_number, size, tag] =
        std::array::from_fn(|index| values.get::<_, i64>(index) as u64);
    let payload = match values.get(6) {
        Some(text) => Payload::Text(text),
        None => Payload::Blob(BASE64_STANDARD.encode(values.get::<_, &[u8]>(7))),
    };
    let (row, write_number) = (row as u32, write_number as u32);
    check_content(WriteKey::new(tenant.seed, row, write_number), size as u32, tag, &payload)?;
    let event_target = values.get::<_, Option<i64>>(8).map(|target| target as u32);
    Ok((row, ObservedRow { version, history, write_number, event_target }))
}
