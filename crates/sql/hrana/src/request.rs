//! Request bodies. Unknown fields are ignored, and a null field equals an absent one.

use serde::Deserialize;

use crate::Value;
use crate::surrogates::decode_json;

/// More than a WebSocket can store. It bounds the requests that a cursor's `stored_sql` adds.
const MAX_STORED_TEXT_COUNT: usize = 256;

/// The body of a pipeline request, or of a cursor request as a pipeline of one batch.
#[derive(Debug, Deserialize)]
pub struct Pipeline {
    pub baton: Option<String>,
    pub requests: Vec<StreamRequest>,
}

impl Pipeline {
    pub fn decode(body: &[u8]) -> serde_json::Result<Self> {
        decode_json(body)
    }

    pub fn decode_cursor(body: &[u8]) -> serde_json::Result<Self> {
        let CursorFields { baton, batch, stored_sql } = decode_json(body)?;
        let (mut requests, mut close_requests) = (Vec::new(), Vec::new());
        for StoredText { sql_id, sql } in
            stored_sql.into_iter().flatten().take(MAX_STORED_TEXT_COUNT)
        {
            requests.push(StreamRequest::StoreSql { sql_id, sql });
            close_requests.push(StreamRequest::CloseSql { sql_id });
        }
        requests.push(StreamRequest::Batch(batch.steps));
        requests.append(&mut close_requests);
        Ok(Self { baton, requests })
    }
}

#[derive(Debug, Deserialize)]
#[serde(try_from = "RequestFields")]
pub enum StreamRequest {
    Close,
    Execute(Statement),
    Batch(Vec<BatchStep>),
    Sequence(SqlSource),
    Describe(SqlSource),
    StoreSql { sql_id: i32, sql: Box<str> },
    CloseSql { sql_id: i32 },
    GetAutocommit,
}

#[derive(Debug, PartialEq)]
pub enum SqlSource {
    Text(Box<str>),
    /// The id of an earlier `StoreSql` request.
    Stored(i32),
}

#[derive(Debug, Deserialize)]
#[serde(try_from = "StatementFields")]
pub struct Statement {
    pub sql: SqlSource,
    pub arguments: Box<[Value]>,
    pub named_arguments: Box<[NamedArgument]>,
    pub returns_rows: bool,
}

#[derive(Debug, Deserialize)]
pub struct NamedArgument {
    /// The parameter's name, with or without its prefix character.
    pub name: Box<str>,
    pub value: Value,
}

#[derive(Debug, Deserialize)]
pub struct BatchStep {
    pub condition: Option<Condition>,
    #[serde(rename = "stmt")]
    pub statement: Statement,
}

/// The JSON parser's limit of 128 levels bounds the recursion.
#[derive(Debug, Deserialize)]
#[serde(try_from = "ConditionFields")]
pub enum Condition {
    Ok(u32),
    Error(u32),
    Not(Box<Condition>),
    And(Box<[Condition]>),
    Or(Box<[Condition]>),
    IsAutocommit,
}

impl Condition {
    /// `step_outcomes` holds, for each earlier step, whether it succeeded, or `None` if it was skipped.
    pub fn evaluate(&self, step_outcomes: &[Option<bool>], is_autocommit: bool) -> bool {
        let get_outcome = |step: &u32| step_outcomes.get(*step as usize).copied().flatten();
        let evaluate = |condition: &Self| condition.evaluate(step_outcomes, is_autocommit);
        match self {
            Self::Ok(step) => get_outcome(step) == Some(true),
            Self::Error(step) => get_outcome(step) == Some(false),
            Self::Not(condition) => !evaluate(condition),
            Self::And(conditions) => conditions.iter().all(evaluate),
            Self::Or(conditions) => conditions.iter().any(evaluate),
            Self::IsAutocommit => is_autocommit,
        }
    }

    fn get_max_step(&self) -> Option<u32> {
        match self {
            Self::Ok(step) | Self::Error(step) => Some(*step),
            Self::Not(condition) => condition.get_max_step(),
            Self::And(conditions) | Self::Or(conditions) => {
                conditions.iter().filter_map(Self::get_max_step).max()
            }
            Self::IsAutocommit => None,
        }
    }
}

// Each `Fields` type is the union of an enum's variants, which avoids the buffering of Serde's
// tagged enums.

#[derive(Deserialize)]
struct CursorFields {
    baton: Option<String>,
    batch: Batch,
    /// Not part of Hrana: the texts of a WebSocket that the batch refers to, which last for this request.
    stored_sql: Option<Vec<StoredText>>,
}

#[derive(Deserialize)]
struct StoredText {
    sql_id: i32,
    sql: Box<str>,
}

#[derive(Deserialize)]
#[serde(try_from = "BatchFields")]
struct Batch {
    steps: Vec<BatchStep>,
}

#[derive(Deserialize)]
struct BatchFields {
    steps: Vec<BatchStep>,
}

impl TryFrom<BatchFields> for Batch {
    type Error = String;

    fn try_from(BatchFields { steps }: BatchFields) -> Result<Self, String> {
        for (index, step) in steps.iter().enumerate() {
            let max_step = step.condition.as_ref().and_then(Condition::get_max_step);
            if let Some(max_step) = max_step.filter(|&max_step| max_step as usize >= index) {
                return Err(format!(
                    "the condition of step {index} refers to step {max_step}, which is not before it"
                ));
            }
        }
        Ok(Self { steps })
    }
}

#[derive(Deserialize)]
struct RequestFields {
    r#type: RequestType,
    stmt: Option<Statement>,
    batch: Option<Batch>,
    sql: Option<Box<str>>,
    sql_id: Option<i32>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RequestType {
    Close,
    Execute,
    Batch,
    Sequence,
    Describe,
    StoreSql,
    CloseSql,
    GetAutocommit,
}

impl TryFrom<RequestFields> for StreamRequest {
    type Error = &'static str;

    fn try_from(fields: RequestFields) -> Result<Self, Self::Error> {
        let RequestFields { r#type, stmt, batch, sql, sql_id } = fields;
        let required_sql_id = sql_id.ok_or("missing field `sql_id`");
        Ok(match r#type {
            RequestType::Close => Self::Close,
            RequestType::Execute => Self::Execute(stmt.ok_or("missing field `stmt`")?),
            RequestType::Batch => Self::Batch(batch.ok_or("missing field `batch`")?.steps),
            RequestType::Sequence => Self::Sequence(select_source(sql, sql_id)?),
            RequestType::Describe => Self::Describe(select_source(sql, sql_id)?),
            RequestType::StoreSql => {
                Self::StoreSql { sql_id: required_sql_id?, sql: sql.ok_or("missing field `sql`")? }
            }
            RequestType::CloseSql => Self::CloseSql { sql_id: required_sql_id? },
            RequestType::GetAutocommit => Self::GetAutocommit,
        })
    }
}

fn select_source(sql: Option<Box<str>>, sql_id: Option<i32>) -> Result<SqlSource, &'static str> {
    match (sql, sql_id) {
        (Some(sql), None) => Ok(SqlSource::Text(sql)),
        (None, Some(sql_id)) => Ok(SqlSource::Stored(sql_id)),
        _ => Err("expected exactly one of the fields `sql` and `sql_id`"),
    }
}

#[derive(Deserialize)]
struct StatementFields {
    sql: Option<Box<str>>,
    sql_id: Option<i32>,
    args: Option<Box<[Value]>>,
    named_args: Option<Box<[NamedArgument]>>,
    want_rows: Option<bool>,
}

impl TryFrom<StatementFields> for Statement {
    type Error = &'static str;

    fn try_from(fields: StatementFields) -> Result<Self, Self::Error> {
        Ok(Self {
            sql: select_source(fields.sql, fields.sql_id)?,
            arguments: fields.args.unwrap_or_default(),
            named_arguments: fields.named_args.unwrap_or_default(),
            returns_rows: fields.want_rows.unwrap_or(true),
        })
    }
}

#[derive(Deserialize)]
struct ConditionFields {
    r#type: ConditionType,
    step: Option<u32>,
    cond: Option<Box<Condition>>,
    conds: Option<Box<[Condition]>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ConditionType {
    Ok,
    Error,
    Not,
    And,
    Or,
    IsAutocommit,
}

impl TryFrom<ConditionFields> for Condition {
    type Error = &'static str;

    fn try_from(fields: ConditionFields) -> Result<Self, &'static str> {
        let step = fields.step.ok_or("missing field `step`");
        let operands = fields.conds.ok_or("missing field `conds`");
        Ok(match fields.r#type {
            ConditionType::Ok => Self::Ok(step?),
            ConditionType::Error => Self::Error(step?),
            ConditionType::Not => Self::Not(fields.cond.ok_or("missing field `cond`")?),
            ConditionType::And => Self::And(operands?),
            ConditionType::Or => Self::Or(operands?),
            ConditionType::IsAutocommit => Self::IsAutocommit,
        })
    }
}
