//! libSQL's vector functions.

mod distance;
mod format;
mod search;

use distance::{Metric, compute_distance, compute_rank};
use format::{ELEMENT_TYPES, ElementType, MAX_DIMENSIONS, Vector};
use rusqlite::types::{Value, ValueRef};
pub(super) use search::SEARCH_FUNCTION;

use super::call::{Call, CallResult, Exit, format_float};
use super::{Function, VARIADIC, define_function};

const WORK_PER_ELEMENT: usize = 2;
const WORK_PER_FORMATTED_ELEMENT: usize = 100;

pub(super) const FUNCTIONS: &[Function] = &[
    define_function(&[c"vector", c"vector32"], 1..=1, |call| {
        convert_vector(call, ElementType::Float32)
    }),
    define_function(&[c"vector64"], 1..=1, |call| convert_vector(call, ElementType::Float64)),
    define_function(&[c"vector1bit"], 1..=1, |call| convert_vector(call, ElementType::Bit)),
    define_function(&[c"vector8"], 1..=1, |call| convert_vector(call, ElementType::Float8)),
    define_function(&[c"vector16"], 1..=1, |call| convert_vector(call, ElementType::Float16)),
    define_function(&[c"vectorb16"], 1..=1, |call| convert_vector(call, ElementType::BrainFloat16)),
    define_function(&[c"vector_extract"], 1..=1, format_vector),
    define_function(&[c"vector_distance_cos"], 2..=2, |call| {
        measure_distance(call, Metric::Cosine, compute_distance)
    }),
    define_function(&[c"vector_distance_l2"], 2..=2, |call| {
        measure_distance(call, Metric::Euclidean, compute_distance)
    }),
    // For `vector_top_k`, which shows only the order.
    define_function(&[c"flotilla_rank_cos"], 2..=2, |call| {
        measure_distance(call, Metric::Cosine, compute_rank)
    }),
    define_function(&[c"flotilla_rank_l2"], 2..=2, |call| {
        measure_distance(call, Metric::Euclidean, compute_rank)
    }),
    // It only marks an index, which never evaluates it: see `flotillaRestrictVectorIndex`.
    define_function(&[c"libsql_vector_idx"], 1..=VARIADIC, |_| {
        Err(Exit::from_message("libsql_vector_idx() is valid only as the key of an index"))
    }),
    define_function(&[c"flotilla_check_vector"], 2..=2, check_indexed_vector),
];

/// Returns the element type and the dimensions of a type such as `F32_BLOB(768)`.
pub(super) fn parse_column_type(column_type: &str) -> Option<(ElementType, usize)> {
    let (name, dimensions) = column_type.strip_suffix(')')?.split_once('(')?;
    let is_name = |candidate: &&str| candidate.eq_ignore_ascii_case(name.trim_ascii());
    let (element_type, _) = ELEMENT_TYPES.iter().find(|(_, names)| names.iter().any(is_name))?;
    let dimensions = dimensions.trim_ascii().parse().ok()?;
    (1..=MAX_DIMENSIONS).contains(&dimensions).then_some((*element_type, dimensions))
}

/// `text_type` is the element type of a text.
fn read_vector<'a>(call: &'a Call, index: usize, text_type: ElementType) -> CallResult<Vector<'a>> {
    let vector = match call.get_value(index)? {
        ValueRef::Blob(blob) => Vector::parse_blob(blob),
        ValueRef::Text(text) => {
            call.charge_work(WORK_PER_ELEMENT * text.len())?;
            Vector::parse_text(str::from_utf8(text).unwrap_or_default(), text_type)
        }
        value => Err(format!(
            "vector: unexpected value type: got {}, expected TEXT or BLOB",
            value.data_type().to_string().to_uppercase()
        )),
    };
    let vector = vector.map_err(Exit::from_message)?;
    call.charge_work(WORK_PER_ELEMENT * vector.dimensions)?;
    Ok(vector)
}

fn convert_vector(call: &Call, element_type: ElementType) -> CallResult {
    let is_double = element_type == ElementType::Float64;
    let vector = read_vector(call, 0, if is_double { element_type } else { ElementType::Float32 })?;
    let converted = match vector.element_type == element_type {
        true if element_type != ElementType::Float32 => vector,
        _ => Vector::encode(&vector.decode(), element_type),
    };
    Ok(Value::Blob(converted.blob.into_owned()))
}

fn format_vector(call: &Call) -> CallResult {
    let vector = read_vector(call, 0, ElementType::Float32)?;
    call.charge_work(WORK_PER_FORMATTED_ELEMENT * vector.dimensions)?;
    let elements: Vec<_> = vector.decode().into_iter().map(format_float).collect();
    Ok(Value::Text(format!("[{}]", elements.join(","))))
}

fn measure_distance(
    call: &Call,
    metric: Metric,
    compute: fn(Metric, &Vector, &Vector) -> f64,
) -> CallResult {
    let (left, right) =
        (read_vector(call, 0, ElementType::Float32)?, read_vector(call, 1, ElementType::Float32)?);
    let problem = if left.element_type != right.element_type {
        format!(
            "vectors must have the same type: {:?} != {:?}",
            left.element_type, right.element_type
        )
    } else if left.dimensions != right.dimensions {
        format!("vectors must have the same length: {} != {}", left.dimensions, right.dimensions)
    } else if left.element_type == ElementType::Bit && metric == Metric::Euclidean {
        "l2 distance is not supported for float1bit vectors".to_owned()
    } else {
        return Ok(Value::Real(compute(metric, &left, &right)));
    };
    Err(Exit::from_message(format!("vector_distance: {problem}")))
}

/// Fails unless argument 0 is NULL or a vector of the column type in argument 1. Returns false.
fn check_indexed_vector(call: &Call) -> CallResult {
    if call.get_value(0)? == ValueRef::Null {
        return Ok(false.into());
    }
    let (vector, column_type) = (read_vector(call, 0, ElementType::Float32)?, call.get_text(1)?);
    let problem = match parse_column_type(&column_type) {
        None => format!("unexpected vector column type '{column_type:.100}'"),
        Some((_, dimensions)) if dimensions != vector.dimensions => {
            format!("dimensions are different: {} != {dimensions}", vector.dimensions)
        }
        Some((element_type, _)) if element_type != vector.element_type => {
            format!(
                "vector type differs from column type: {:?} != {element_type:?}",
                vector.element_type
            )
        }
        Some(_) => return Ok(false.into()),
    };
    Err(Exit::from_message(format!("vector index(insert): {problem}")))
}
