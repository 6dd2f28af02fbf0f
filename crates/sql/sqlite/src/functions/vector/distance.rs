//! Distances between two vectors of the same type and dimensions.

use std::ops::{Add, Mul, Sub};

use super::format::{ElementType, Vector};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Metric {
    Cosine,
    Euclidean,
}

/// The precision and the order of each sum are libSQL's, so that the results have the same bits.
pub(super) fn compute_distance(metric: Metric, left: &Vector, right: &Vector) -> f64 {
    fn decode_pairs<'a, const SIZE: usize, F>(
        vectors: [&'a Vector; 2],
        decode: impl Fn([u8; SIZE]) -> F + 'a,
    ) -> impl Iterator<Item = (F, F)> + 'a {
        let pairs = vectors[0].get_items().iter().zip(vectors[1].get_items());
        pairs.map(move |(&left, &right)| (decode(left), decode(right)))
    }
    let vectors = [left, right];
    let distance = match left.element_type {
        ElementType::Float32 => reduce_pairs(metric, decode_pairs(vectors, f32::from_le_bytes)),
        ElementType::Float64 => reduce_pairs(metric, decode_pairs(vectors, f64::from_le_bytes)),
        ElementType::Float8 if metric == Metric::Cosine => compute_quantized_cosine(left, right),
        element_type => {
            let pairs = left.decode().into_iter().zip(right.decode());
            match element_type {
                // The Hamming distance.
                ElementType::Bit => pairs.filter(|(left, right)| left != right).count() as f64,
                _ => reduce_pairs(metric, pairs.map(|(left, right)| (left as f32, right as f32))),
            }
        }
    };
    // libSQL's result has 32 bits.
    (distance as f32).into()
}

/// The distance by which a search sorts. Unlike libSQL's 32-bit arithmetic in `compute_distance`, it does not overflow
/// or underflow for any 32-bit element.
pub(super) fn compute_rank(metric: Metric, left: &Vector, right: &Vector) -> f64 {
    let distance = match left.element_type {
        ElementType::Bit => Some(compute_distance(metric, left, right)),
        ElementType::Float32 => compute_parallel_distance(metric, left, right),
        _ => None,
    };
    let decode_pairs = || left.decode().into_iter().zip(right.decode());
    distance.unwrap_or_else(|| reduce_pairs(metric, decode_pairs()))
}

/// Keeps a 32-bit sum for each SIMD lane. Returns `None` if a sum of squares has overflowed, or may have lost terms to
/// underflow.
fn compute_parallel_distance(metric: Metric, left: &Vector, right: &Vector) -> Option<f64> {
    let check_range =
        |sum: f32| (sum * f32::EPSILON * f32::EPSILON).is_normal().then_some(f64::from(sum));
    let (left, right) = (left.get_items(), right.get_items());
    if metric == Metric::Euclidean {
        let sum = sum_terms(left, right, |left, right| (left - right) * (left - right));
        return check_range(sum).map(f64::sqrt);
    }
    let multiply = |left, right| sum_terms(left, right, |left, right| left * right);
    let product_of_squares =
        check_range(multiply(left, left))? * check_range(multiply(right, right))?;
    Some(compute_cosine_distance(multiply(left, right).into(), product_of_squares))
}

fn sum_terms(left: &[[u8; 4]], right: &[[u8; 4]], compute_term: impl Fn(f32, f32) -> f32) -> f32 {
    const LANE_COUNT: usize = 32;
    let compute = |left, right| compute_term(f32::from_le_bytes(left), f32::from_le_bytes(right));
    let (left_groups, left_rest) = left.as_chunks::<LANE_COUNT>();
    let (right_groups, right_rest) = right.as_chunks::<LANE_COUNT>();
    let mut sums = [0.0; LANE_COUNT];
    for (left, right) in left_groups.iter().zip(right_groups) {
        for lane in 0..LANE_COUNT {
            sums[lane] += compute(left[lane], right[lane]);
        }
    }
    let rest = left_rest.iter().zip(right_rest).map(|(&left, &right)| compute(left, right));
    sums.into_iter().chain(rest).sum()
}

fn reduce_pairs<F>(metric: Metric, pairs: impl Iterator<Item = (F, F)>) -> f64
where
    F: Copy + Default + Into<f64> + Add<Output = F> + Sub<Output = F> + Mul<Output = F>,
{
    let zero = F::default();
    if metric == Metric::Euclidean {
        let sum = pairs.fold(zero, |sum, (left, right)| sum + (left - right) * (left - right));
        return sum.into().sqrt();
    }
    let (mut product, mut left_square, mut right_square) = (zero, zero, zero);
    for (left, right) in pairs {
        product = product + left * right;
        left_square = left_square + left * left;
        right_square = right_square + right * right;
    }
    compute_cosine_distance(product.into(), (left_square * right_square).into())
}

fn compute_cosine_distance(dot_product: f64, product_of_squares: f64) -> f64 {
    1.0 - dot_product / product_of_squares.sqrt()
}

/// Sums the levels as integers, and then applies the scales and the offsets.
fn compute_quantized_cosine(left: &Vector, right: &Vector) -> f64 {
    let count = left.dimensions as f32;
    let levels = [left, right].map(|vector| &vector.blob[..vector.dimensions]);
    let sums =
        levels.map(|levels| levels.iter().map(|&level| u32::from(level)).sum::<u32>() as f32);
    let multiply_levels = |first: usize, second: usize| {
        let pairs = levels[first].iter().zip(levels[second]);
        pairs.map(|(&first, &second)| u32::from(first) * u32::from(second)).sum::<u32>() as f32
    };
    let quantizations = [left, right].map(Vector::get_quantization);
    let [[left_scale, left_offset], [right_scale, right_offset]] = quantizations;
    let product = left_scale * right_scale * multiply_levels(0, 1)
        + left_scale * right_offset * sums[0]
        + right_scale * left_offset * sums[1]
        + left_offset * right_offset * count;
    let squares = [0, 1].map(|index| {
        let [scale, offset] = quantizations[index];
        scale * scale * multiply_levels(index, index)
            + 2.0 * scale * offset * sums[index]
            + offset * offset * count
    });
    compute_cosine_distance(product.into(), (squares[0] * squares[1]).into())
}
