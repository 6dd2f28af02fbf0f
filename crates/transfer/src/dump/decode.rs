//! Undoes what editors and Windows do to a text file.

use std::io::{self, Read};

use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

/// Large, because the splitter rescans an unfinished token, of up to 64 MiB, with each chunk.
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum LineEnding {
    Lf,
    CrLf,
    Cr,
}

/// Reads UTF-8, or UTF-16 with a byte order mark, as UTF-8 with LF line endings.
///
/// The first line ending sets the convention, so a dump with LF keeps a CR inside a string.
pub(crate) struct TextDecoder<R> {
    input: DecodeReaderBytes<R, Vec<u8>>,
    line_ending: Option<LineEnding>,
    chunk: Vec<u8>,
    /// Whether the previous chunk ended in a CR, whose meaning depends on the next byte.
    has_deferred_cr: bool,
}

impl<R: Read> TextDecoder<R> {
    pub fn new(input: R) -> Self {
        let input =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        Self { input, line_ending: None, chunk: Vec::new(), has_deferred_cr: false }
    }

    /// Returns `None` at the end of the input.
    pub fn read_chunk(&mut self) -> io::Result<Option<&[u8]>> {
        self.chunk.clear();
        self.chunk.extend(self.has_deferred_cr.then_some(b'\r'));
        let length = self.input.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut self.chunk)?;
        if self.chunk.is_empty() {
            return Ok(None);
        }
        self.has_deferred_cr = length > 0 && self.chunk.pop_if(|byte| *byte == b'\r').is_some();
        self.line_ending = self.line_ending.or_else(|| detect_line_ending(&self.chunk));
        match self.line_ending {
            None | Some(LineEnding::Lf) => {}
            Some(LineEnding::CrLf) => {
                let mut removed_offsets = memchr::memmem::find_iter(&self.chunk, b"\r\n");
                let mut converted = Vec::with_capacity(self.chunk.len());
                let tail_offset = removed_offsets.by_ref().fold(0, |start, offset| {
                    converted.extend_from_slice(&self.chunk[start..offset]);
                    offset + 1
                });
                converted.extend_from_slice(&self.chunk[tail_offset..]);
                self.chunk = converted;
            }
            Some(LineEnding::Cr) => {
                self.chunk.iter_mut().filter(|byte| **byte == b'\r').for_each(|byte| *byte = b'\n');
            }
        }
        Ok(Some(&self.chunk))
    }
}

/// Reads all of `input` as `TextDecoder` does.
pub fn read_text(input: impl Read) -> io::Result<String> {
    let (mut decoder, mut bytes) = (TextDecoder::new(input), Vec::new());
    while let Some(chunk) = decoder.read_chunk()? {
        bytes.extend_from_slice(chunk);
    }
    String::from_utf8(bytes).map_err(|error| io::Error::other(format!("{error}; save it as UTF-8")))
}

fn detect_line_ending(text: &[u8]) -> Option<LineEnding> {
    Some(match text[memchr::memchr2(b'\r', b'\n', text)?..] {
        [b'\n', ..] => LineEnding::Lf,
        [b'\r', b'\n', ..] => LineEnding::CrLf,
        _ => LineEnding::Cr,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_endings_are_converted_across_chunk_boundaries() {
        for first_line_length in CHUNK_BYTES - 8..CHUNK_BYTES + 2 {
            let expected = "x".repeat(first_line_length) + "\na\r\nb\rc\n";
            for input in [expected.clone(), expected.replace('\n', "\r\n")] {
                let mut decoder = TextDecoder::new(input.as_bytes());
                let mut actual = Vec::new();
                while let Some(chunk) = decoder.read_chunk().unwrap() {
                    actual.extend_from_slice(chunk);
                }
                assert!(actual == expected.as_bytes(), "first_line_length {first_line_length}");
            }
        }
    }
}
