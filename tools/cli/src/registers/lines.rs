//! Writes an export, and reads an export or a user's lines, one register at a time.

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;

use super::line::{Line, Register};
use super::tally::{FORMAT, Proof, Start, Tally};

/// Above any line that holds a register, even with every byte escaped.
const MAX_LINE_BYTES: usize = 1 << 20;
const BUFFER_BYTES: usize = 1 << 20;
const BATCH_BYTES: usize = 64 << 10;

pub struct Writer<W: Write> {
    output: BufWriter<W>,
    /// Held back until it is known whether it is the last.
    latest: Line,
    tally: Tally,
}

/// One thread's lines on their way to a writer that several share.
pub struct Batch<'a, W: Write> {
    writer: &'a Mutex<Writer<W>>,
    /// The writer has written its first line, so others may follow in any order.
    has_begun: bool,
    text: String,
    tally: Tally,
}

impl<W: Write> Writer<W> {
    pub fn new(output: W) -> Self {
        Writer {
            output: BufWriter::with_capacity(BUFFER_BYTES, output),
            latest: Line { start: Some(Start { format: FORMAT }), ..Line::default() },
            tally: Tally::default(),
        }
    }

    fn push(&mut self, register: Register) -> io::Result<()> {
        if self.latest.register.is_some() {
            self.output.write_all(std::mem::take(&mut self.latest).to_json().as_bytes())?;
        }
        self.tally.count(&register);
        self.latest.register = Some(register);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.tally.registers == 0
    }

    /// Marks the export as whole, and gives the number of its registers.
    pub fn finish(mut self) -> io::Result<u64> {
        self.latest.end = Some(self.tally.end());
        self.output.write_all(self.latest.to_json().as_bytes())?;
        self.output.flush()?;
        Ok(self.tally.registers)
    }
}

impl<'a, W: Write> Batch<'a, W> {
    pub fn to(writer: &'a Mutex<Writer<W>>) -> Self {
        Batch { writer, has_begun: false, text: String::new(), tally: Tally::default() }
    }

    pub fn push(&mut self, register: Register) -> io::Result<()> {
        if !self.has_begun {
            let mut writer = self.writer.lock();
            writer.push(register)?;
            self.has_begun = writer.latest.start.is_none();
            return Ok(());
        }
        self.tally.count(&register);
        self.text += &Line { register: Some(register), ..Line::default() }.to_json();
        if self.text.len() < BATCH_BYTES { Ok(()) } else { self.flush() }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let mut writer = self.writer.lock();
        writer.output.write_all(self.text.as_bytes())?;
        writer.tally.include(std::mem::take(&mut self.tally));
        self.text.clear();
        Ok(())
    }
}

/// Stops at the first bad line. Unless `is_edited`, it fails at the end of an export that is not whole.
pub fn each_register(
    input: impl Read,
    is_edited: bool,
    mut each: impl FnMut(Register) -> Result<()>,
) -> Result<()> {
    let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
    let (mut bytes, mut proof) = (Vec::new(), Proof::default());
    for number in 1u64.. {
        bytes.clear();
        if input.by_ref().take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut bytes)? == 0 {
            break;
        }
        ensure!(
            bytes.len() < MAX_LINE_BYTES,
            "line {number} is over {MAX_LINE_BYTES} bytes long: each register needs a line of its own"
        );
        let line = Line::parse(&bytes).with_context(|| format!("line {number}"))?;
        proof.note(&line);
        line.register.map_or(Ok(()), &mut each)?;
    }
    match proof.check() {
        Err(flaw) if !is_edited => Err(anyhow!("{flaw}. To import it as it is, add --edited")),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Never change this: it is what users' files hold.
    const FORMAT_2: &str = r#"{"key":"a","version":7,"value":"seven","export":{"format":2}}
{"key":"b","value":""}
{"key_base64":"/w==","version":9,"deleted":true,"end":{"registers":3,"checksum":"484ee87957d1d1bf"}}
"#;

    fn read(text: &str, is_edited: bool) -> Result<Vec<Register>, String> {
        let mut registers = Vec::new();
        let read = each_register(text.as_bytes(), is_edited, |register| {
            registers.push(register);
            Ok(())
        });
        read.map(|()| registers).map_err(|error| format!("{error:#}"))
    }

    fn written(registers: Vec<Register>) -> String {
        let mut bytes = Vec::new();
        let mut writer = Writer::new(&mut bytes);
        registers.into_iter().for_each(|register| writer.push(register).unwrap());
        writer.finish().unwrap();
        String::from_utf8(bytes).unwrap()
    }

    fn picked(numbers: &[usize]) -> String {
        numbers.iter().map(|&it| FORMAT_2.split_inclusive('\n').nth(it).unwrap()).collect()
    }

    #[test]
    fn an_export_is_read_as_it_was_written() {
        assert_eq!(written(read(FORMAT_2, true).unwrap()), FORMAT_2);
        assert_eq!(read(&written(Vec::new()), false), Ok(Vec::new()));
    }

    #[test]
    fn an_export_from_several_threads_has_its_marks_on_its_first_and_last_lines() {
        let mut bytes = Vec::new();
        let writer = Mutex::new(Writer::new(&mut bytes));
        let mut batches = [Batch::to(&writer), Batch::to(&writer), Batch::to(&writer)];
        for number in 0..10_000usize {
            let register = Register { key: number.to_string().into(), version: 1, value: None };
            batches[number % 3].push(register).unwrap();
        }
        batches.iter_mut().for_each(|it| it.flush().unwrap());
        drop(batches);
        writer.into_inner().finish().unwrap();
        let text = String::from_utf8(bytes).unwrap();
        assert_eq!(read(&text, false).unwrap().len(), 10_000);
        let lines = Vec::from_iter(text.lines());
        assert!(lines[0].contains("format") && lines[9_999].contains("checksum"));
    }

    #[test]
    fn an_export_that_is_cut_at_any_byte_is_refused() {
        for cut in 1..FORMAT_2.trim_end().len() {
            assert!(read(&FORMAT_2[..cut], false).is_err(), "up to {cut}");
            assert!(read(&FORMAT_2[cut..], false).is_err(), "from {cut}");
        }
    }

    #[test]
    fn an_export_that_has_changed_is_refused_unless_it_was_edited_on_purpose() {
        for (text, cause) in [
            (String::new(), "empty"),
            (picked(&[0, 1]), "cut short"),
            (picked(&[0, 1, 0, 1, 2]), "cut short"),
            (picked(&[1, 2]), "first line is missing"),
            (picked(&[0, 2]), "had 3 registers, and this has 2"),
            (FORMAT_2.replace("seven", "sevem"), "checksum"),
            (FORMAT_2.replace(":7,", ":8,"), "checksum"),
            (FORMAT_2.replace(r#""b""#, r#""c""#), "checksum"),
            (FORMAT_2.replace(r#""value":"""#, r#""deleted":true"#), "checksum"),
        ] {
            let message = read(&text, false).unwrap_err();
            assert!(message.contains(cause), "{message}");
            assert_eq!(read(&text, true).unwrap().len(), text.lines().count());
        }
    }

    #[test]
    fn an_export_may_be_sorted_joined_or_saved_by_another_program() {
        for (text, count) in [
            (picked(&[2, 0, 1]), 3),
            (FORMAT_2.repeat(2), 6),
            (format!("\u{feff}{}", FORMAT_2.replace('\n', "\r\n\r\n").replace(':', ": ")), 3),
        ] {
            assert_eq!(read(&text, false).unwrap().len(), count);
        }
    }
}
