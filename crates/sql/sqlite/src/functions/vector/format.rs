//! libSQL's text and blob formats of a vector.
//!
//! A blob of even length holds 32-bit floats. Any other ends with the number of its `ElementType`.

use std::borrow::Cow;

pub(super) const MAX_DIMENSIONS: usize = 65536;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ElementType {
    Float32 = 1,
    Float64,
    /// The signs. Before the type is the number of bits that are no element, including its own 8.
    Bit,
    /// A byte for each element, padded to a multiple of 4; a scale and an offset as 32-bit floats; a zero; the
    /// size of the padding.
    Float8,
    Float16,
    /// The upper half of a 32-bit float.
    BrainFloat16,
}

use ElementType::*;

/// In the order of their numbers, with their names as a column's type.
pub(super) const ELEMENT_TYPES: [(ElementType, [&str; 2]); 6] = [
    (Float32, ["FLOAT32", "F32_BLOB"]),
    (Float64, ["FLOAT64", "F64_BLOB"]),
    (Bit, ["FLOAT1BIT", "F1BIT_BLOB"]),
    (Float8, ["FLOAT8", "F8_BLOB"]),
    (Float16, ["FLOAT16", "F16_BLOB"]),
    (BrainFloat16, ["FLOATB16", "FB16_BLOB"]),
];

pub(super) struct Vector<'a> {
    pub element_type: ElementType,
    pub dimensions: usize,
    pub blob: Cow<'a, [u8]>,
}

impl<'a> Vector<'a> {
    pub fn parse_blob(blob: &'a [u8]) -> Result<Self, String> {
        let (element_type, body) = match blob {
            [body @ .., number] if blob.len() % 2 == 1 => {
                let entry = ELEMENT_TYPES.get(usize::from(*number).wrapping_sub(1));
                (entry.ok_or_else(|| format!("vector: unexpected binary type: {number}"))?.0, body)
            }
            _ => (Float32, blob),
        };
        let divide = |size| body.len().is_multiple_of(size).then_some(body.len() / size);
        let last_byte = body.last().map_or(0, |&byte| usize::from(byte));
        let dimensions = match element_type {
            Float32 => divide(4),
            Float64 => divide(8),
            Float16 | BrainFloat16 => divide(2),
            Bit => (8 * body.len()).checked_sub(last_byte).filter(|_| last_byte >= 8),
            Float8 => (body.len().checked_sub(10 + last_byte))
                .filter(|count| count.next_multiple_of(4) == count + last_byte),
        };
        let dimensions = dimensions.ok_or_else(|| {
            format!("vector: {} bytes are no valid size for the type {element_type:?}", blob.len())
        })?;
        check_dimensions(dimensions)?;
        Ok(Self { element_type, dimensions, blob: blob.into() })
    }

    /// Parses a text such as `[1, 2.5e-3]`.
    pub fn parse_text(text: &str, element_type: ElementType) -> Result<Self, String> {
        let list = text.trim_ascii().strip_prefix('[').ok_or("vector: must start with '['")?;
        let list = list.strip_suffix(']').ok_or("vector: must end with ']'")?.trim_ascii();
        let mut elements = Vec::new();
        for (index, item) in list.split(',').filter(|_| !list.is_empty()).enumerate() {
            check_dimensions(index + 1)?;
            let item = item.trim_ascii();
            // This excludes `inf` and `nan`.
            let is_number = item.ends_with(|last: char| last.is_ascii_digit() || last == '.');
            elements.push(item.parse().ok().filter(|_| is_number).ok_or_else(|| {
                format!("vector: invalid float at position {index}: '{item:.40}'")
            })?);
        }
        Ok(Self::encode(&elements, element_type))
    }

    pub fn encode(elements: &[f64], element_type: ElementType) -> Self {
        let dimensions = elements.len();
        let floats = elements.iter().map(|&element| element as f32);
        let mut blob: Vec<u8> = match element_type {
            Float32 => floats.flat_map(f32::to_le_bytes).collect(),
            Float64 => elements.iter().flat_map(|element| element.to_le_bytes()).collect(),
            Float16 => floats.flat_map(|float| half::f16::from_f32(float).to_le_bytes()).collect(),
            BrainFloat16 => {
                floats.flat_map(|float| ((float.to_bits() >> 16) as u16).to_le_bytes()).collect()
            }
            Bit => encode_signs(elements),
            Float8 => quantize_elements(&floats.collect::<Vec<_>>()),
        };
        blob.extend((element_type != Float32).then_some(element_type as u8));
        Self { element_type, dimensions, blob: blob.into() }
    }

    /// Returns the elements of `SIZE` bytes each.
    pub fn get_items<const SIZE: usize>(&self) -> &[[u8; SIZE]] {
        &self.blob.as_chunks().0[..self.dimensions]
    }

    /// Returns the scale and the offset of a `Float8` vector.
    pub fn get_quantization(&self) -> [f32; 2] {
        let words = self.blob[self.dimensions.next_multiple_of(4)..].as_chunks().0;
        [words[0], words[1]].map(f32::from_le_bytes)
    }

    pub fn decode(&self) -> Vec<f64> {
        fn convert<T: Copy, F: Into<f64>>(items: &[T], decode: impl Fn(T) -> F) -> Vec<f64> {
            items.iter().map(|&item| decode(item).into()).collect()
        }
        match self.element_type {
            Float32 => convert(self.get_items(), f32::from_le_bytes),
            Float64 => convert(self.get_items(), f64::from_le_bytes),
            Float16 => convert(self.get_items(), half::f16::from_le_bytes),
            BrainFloat16 => convert(self.get_items(), half::bf16::from_le_bytes),
            Float8 => {
                let [scale, offset] = self.get_quantization();
                convert(self.get_items(), |[level]| scale * f32::from(level) + offset)
            }
            Bit => (0..self.dimensions)
                .map(|index| if self.blob[index / 8] >> (index % 8) & 1 == 1 { 1.0 } else { -1.0 })
                .collect(),
        }
    }
}

fn check_dimensions(dimensions: usize) -> Result<(), String> {
    match dimensions {
        ..=MAX_DIMENSIONS => Ok(()),
        _ => Err(format!("vector: max size exceeded {MAX_DIMENSIONS}")),
    }
}

fn encode_signs(elements: &[f64]) -> Vec<u8> {
    let encode_byte = |group: &[f64]| {
        group.iter().rev().fold(0, |byte, &element| byte << 1 | u8::from(element > 0.0))
    };
    let mut body: Vec<u8> = elements.chunks(8).map(encode_byte).collect();
    body.resize(body.len() | 1, 0);
    body.push((8 * (body.len() + 1) - elements.len()) as u8);
    body
}

fn quantize_elements(elements: &[f32]) -> Vec<u8> {
    let [min, max] = [f32::min, f32::max]
        .map(|select| elements.iter().copied().reduce(select).unwrap_or_default());
    let scale = (max - min) / 255.0;
    let mut body: Vec<u8> =
        elements.iter().map(|element| ((element - min) / scale).round() as u8).collect();
    body.resize(elements.len().next_multiple_of(4), 0);
    let padding_bytes = (body.len() - elements.len()) as u8;
    body.extend([scale, min].into_iter().flat_map(f32::to_le_bytes).chain([0, padding_bytes]));
    body
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn blob_keeps_its_type_and_elements(
            elements in prop::collection::vec(prop::sample::select(&[-1.0, 1.0][..]), 0..40),
            type_index in 0..ELEMENT_TYPES.len(),
        ) {
            let element_type = ELEMENT_TYPES[type_index].0;
            let encoded = Vector::encode(&elements, element_type);
            let parsed = Vector::parse_blob(&encoded.blob).unwrap();
            prop_assert_eq!((parsed.element_type, parsed.dimensions), (element_type, elements.len()));
            for (actual, expected) in parsed.decode().iter().zip(&elements) {
                prop_assert!((actual - expected).abs() < 1e-6);
            }
        }

        #[test]
        fn each_accepted_blob_has_its_dimensions(
            body in prop::collection::vec(0..20_u8, 0..24),
            type_number in 0..8_u8,
        ) {
            if let Ok(vector) = Vector::parse_blob(&[&body[..], &[type_number]].concat()) {
                prop_assert_eq!(vector.decode().len(), vector.dimensions);
            }
        }
    }
}
