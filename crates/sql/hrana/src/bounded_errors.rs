//! Decodes JSON with errors that quote a bounded part of it.
//!
//! Serde's errors quote an unexpected string whole, with up to six bytes for each of its own, and before a caller can
//! truncate them. So this adapter gives a visitor that expects no string only the start of one.

use std::fmt;

use serde::de::value::StrDeserializer;
use serde::de::{Deserialize, DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

/// Longer than the name of any variant, so a truncated string matches none.
const MAX_QUOTED_BYTES: usize = 100;

/// Like `serde_json::from_slice`, for input of a client. `T` may have enums only with unit variants.
pub fn parse_json<'a, T: Deserialize<'a>>(json: &'a [u8]) -> serde_json::Result<T> {
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    let value = T::deserialize(BoundedErrors(&mut deserializer))?;
    deserializer.end().map(|()| value)
}

/// Wraps a deserializer, and each visitor, seed and container below it.
pub struct BoundedErrors<T>(pub T);

struct VariantVisitor<V>(V);

fn truncate_text(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_QUOTED_BYTES)]
}

/// For the methods whose visitors accept a string.
macro_rules! forward_methods {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, D::Error> {
            self.0.$method($($argument,)* visitor)
        }
    )*};
}

macro_rules! guard_methods {
    ($($method:ident($($type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $type,)* visitor: V) -> Result<V::Value, D::Error> {
            self.0.deserialize_any(BoundedErrors(visitor))
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for BoundedErrors<D> {
    type Error = D::Error;

    forward_methods! {
        deserialize_any() deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_identifier() deserialize_ignored_any() deserialize_newtype_struct(name: &'static str)
    }

    guard_methods! {
        deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64()
        deserialize_unit() deserialize_unit_struct(&'static str) deserialize_seq() deserialize_map()
        deserialize_tuple(usize) deserialize_tuple_struct(&'static str, usize) deserialize_struct(&'static str, Names)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_option(BoundedErrors(visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: Names,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.0.deserialize_str(VariantVisitor(visitor))
    }
}

macro_rules! forward_visits {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        fn $method<E: Error>(self, $($argument: $type),*) -> Result<V::Value, E> {
            self.0.$method($($argument),*)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for BoundedErrors<V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.expecting(formatter)
    }

    forward_visits! {
        visit_bool(value: bool) visit_i64(value: i64) visit_u64(value: u64) visit_f64(value: f64)
        visit_unit() visit_none()
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<V::Value, E> {
        self.0.visit_str(truncate_text(text))
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<V::Value, D::Error> {
        self.0.visit_some(BoundedErrors(deserializer))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(BoundedErrors(elements))
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<V::Value, A::Error> {
        self.0.visit_map(BoundedErrors(fields))
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for VariantVisitor<V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<V::Value, E> {
        self.0.visit_enum(StrDeserializer::new(truncate_text(text)))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for BoundedErrors<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(BoundedErrors(deserializer))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for BoundedErrors<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_element_seed(BoundedErrors(seed))
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for BoundedErrors<A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_key_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.0.next_value_seed(BoundedErrors(seed))
    }
}
