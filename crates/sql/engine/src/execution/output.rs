//! The response under construction, within the limits on its size and on memory.

use bytes::Bytes;
use flotilla_budget::attach_reservation;
use flotilla_hrana::{Column, Error, ResponseWriter, ValueRef, encode_columns};
use flotilla_runtime::Runtime;
use flotilla_sqlite::{MAX_VALUE_BYTES, Reservation, Statement};

use super::failure::Failure;
use super::streaming::Streamer;
use crate::database::Database;
use crate::{Endpoint, ErrorCode, SqlError, Work};

/// The first chunk is not reserved. The limit on threads bounds its total.
const CHUNK_BYTES: usize = 64 * 1024;
/// Room beyond the limit for the errors that report it.
const ERROR_ALLOWANCE_BYTES: usize = 1 << 20;
/// The longest JSON encoding of one byte of text, `\u0000`.
const MAX_BYTES_PER_TEXT_BYTE: usize = 6;
/// The longest JSON encoding of the values of a stored row.
const MAX_ROW_BYTES: usize = MAX_VALUE_BYTES * MAX_BYTES_PER_TEXT_BYTE;

pub(super) struct Output<'a> {
    pub writer: ResponseWriter,
    pub streamer: Option<Box<Streamer<'a>>>,
    pub work: Work,
    runtime: &'a Runtime,
    reservation: Reservation,
    pub max_bytes: usize,
}

pub(super) fn get_columns<'a>(statement: &'a Statement) -> Vec<Column<'a>> {
    let get_column = |index| Column {
        name: statement.get_column_name(index).unwrap_or_default(),
        declared_type: statement.get_declared_type(index),
    };
    (0..statement.get_column_count()).map(get_column).collect()
}

impl<'a> Output<'a> {
    pub fn new(endpoint: Endpoint, database: &'a Database, max_bytes: usize) -> Self {
        Self {
            writer: endpoint.create_writer(),
            streamer: None,
            work: Work::default(),
            runtime: &database.runtime,
            reservation: database.account.create_reservation(),
            max_bytes,
        }
    }

    pub fn reserve_columns(&mut self, columns: &[Column]) -> Result<(), Failure> {
        let texts =
            columns.iter().flat_map(|column| column.declared_type.iter().chain([&column.name]));
        match texts.map(|text| ValueRef::Text(text.as_bytes()).get_max_encoded_size()).sum() {
            // A COMMIT has taken effect by now, and must not fail.
            0 => Ok(()),
            size_bytes => self.reserve(size_bytes),
        }
    }

    /// Begins the result of `statement`, after its first step.
    pub fn write_columns(
        &mut self,
        statement: &mut Statement,
        has_row: bool,
    ) -> Result<(), Failure> {
        if statement.get_column_count() == 0 {
            self.writer.begin_statement(&[]);
            return Ok(());
        }
        // A write that has ended cannot fail any more. `check_total_size` bounds its columns.
        let may_fail = has_row || statement.is_read_only();
        if let Some(columns) = statement.get_encoded_columns() {
            if may_fail {
                self.reserve(columns.len())?;
            }
            self.writer.begin_encoded_statement(columns);
            return Ok(());
        }
        let columns = get_columns(statement);
        if may_fail {
            self.reserve_columns(&columns)?;
        }
        let columns = encode_columns(&columns);
        self.writer.begin_encoded_statement(&columns);
        statement.set_encoded_columns(&columns);
        Ok(())
    }

    pub fn write_row(&mut self, statement: &Statement) -> Result<(), Failure> {
        // `send_full_chunk` streams a row that passes `max_bytes`, or fails.
        let max_bytes = self.max_bytes + if self.streamer.is_some() { MAX_ROW_BYTES } else { 0 };
        self.writer.begin_row();
        for index in 0..statement.get_column_count() {
            let value = match statement.get_value(index)? {
                flotilla_sqlite::ValueRef::Null => ValueRef::Null,
                flotilla_sqlite::ValueRef::Integer(integer) => ValueRef::Integer(integer),
                flotilla_sqlite::ValueRef::Real(float) => ValueRef::Float(float),
                flotilla_sqlite::ValueRef::Text(text) => ValueRef::Text(text),
                flotilla_sqlite::ValueRef::Blob(blob) => ValueRef::Blob(blob),
            };
            let size_bytes = match value {
                // The exact size takes a pass over the text, which is worthwhile only for long ones.
                ValueRef::Text(text) if text.len() <= 256 => {
                    ValueRef::Null.get_max_encoded_size() + text.len() * MAX_BYTES_PER_TEXT_BYTE
                }
                _ => value.get_max_encoded_size(),
            };
            self.reserve_within_limit(size_bytes, max_bytes)?;
            self.writer.reserve_value(size_bytes);
            self.writer.write_value(value);
        }
        self.writer.end_row();
        Ok(())
    }

    /// Fails the request if results that are not rows, such as errors, have filled the response.
    pub fn check_total_size(&mut self) -> Result<(), SqlError> {
        let size_bytes = self.writer.get_size();
        if size_bytes > self.max_bytes + ERROR_ALLOWANCE_BYTES {
            let message = self.create_size_error().message;
            return Err(SqlError::refuse(ErrorCode::ResponseTooLarge, message));
        }
        if size_bytes > self.reservation.get_size() + 2 * CHUNK_BYTES {
            self.reservation.resize(size_bytes)?;
        }
        Ok(())
    }

    /// Also returns the body's reservation, unless the body keeps it.
    pub fn finish(
        mut self,
        baton: Option<&str>,
        base_url: Option<&str>,
        keeps_reservation: bool,
    ) -> (Bytes, Option<Reservation>) {
        let body = self.writer.finish(baton, base_url);
        if !keeps_reservation || body.len() <= CHUNK_BYTES {
            return (body.into(), Some(self.reservation));
        }
        self.reservation.shrink(body.len());
        // It stays in the database's account until a slow client has read it.
        (attach_reservation(body, self.reservation), None)
    }

    /// Removes the lines of a cursor, with their reservation, and makes room for `next_bytes` and a last row.
    pub fn take_lines(&mut self, next_bytes: usize) -> Bytes {
        let body = self.writer.take_lines(next_bytes + next_bytes / 4);
        let reservation = self.reservation.get_account().create_reservation();
        attach_reservation(body, std::mem::replace(&mut self.reservation, reservation))
    }

    fn reserve(&mut self, additional_bytes: usize) -> Result<(), Failure> {
        self.reserve_within_limit(additional_bytes, self.max_bytes)
    }

    fn reserve_within_limit(
        &mut self,
        additional_bytes: usize,
        max_bytes: usize,
    ) -> Result<(), Failure> {
        let size_bytes = self.writer.get_size() + additional_bytes;
        if size_bytes > max_bytes {
            return Err(self.report_excess_size());
        }
        if size_bytes > self.reservation.get_size() + CHUNK_BYTES {
            self.reservation.resize(size_bytes).map_err(flotilla_sqlite::Error::from)?;
            self.runtime.yield_blocking();
        }
        Ok(())
    }

    pub fn report_excess_size(&self) -> Failure {
        self.reservation.get_account().record_violation();
        self.create_size_error().into()
    }

    fn create_size_error(&self) -> Error {
        let message = format!("the response would exceed the limit of {} bytes", self.max_bytes);
        Error::new("RESPONSE_TOO_LARGE", message)
    }
}
