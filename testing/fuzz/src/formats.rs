//! The targets that are one call to a parser: tokens, and the store's journal files.

use surefoot_disk::segment::{self, BLOCK_BYTES, FrameNumber, FrameWriter, Stamp};
use surefoot_game::SessionId;
use surefoot_node::disk::Batch;
use surefoot_wire::{Claims, EncryptedToken, Entropy, Key, Keyring, Secret, Token};

use crate::edit::Edit;

/// Text for a token or a secret, and encrypted claims. Only the real ones may open.
pub fn token(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    if let Ok(token) = text.parse::<Token>() {
        assert_eq!(token.reveal().parse(), Ok(token));
    }
    if let Ok(secret) = Secret::try_from(text.into_owned()) {
        assert_eq!(Secret::try_from(secret.reveal()), Ok(secret));
    }

    let keys = Keyring::for_tokens(&[Secret([1; 32])]).expect("one secret is enough");
    let claims = Claims {
        session: SessionId(1),
        issued_unix_ms: 2,
        expires_unix_ms: 3,
        key: Key([4; 16]),
        is_new_account: false,
    };
    let real =
        claims.issue(&keys, &mut Entropy::new([5; 32]), 6, vec![([127, 0, 0, 1], 7).into()], false);
    let (mut text, mut encrypted) = (real.reveal().into_bytes(), real.encrypted.0.to_vec());
    for edit in crate::script::<Edit>(bytes, 4) {
        edit.apply(&mut text);
        edit.apply(&mut encrypted);
        let parsed = String::from_utf8_lossy(&text).parse().map(|token: Token| token.encrypted);
        for forged in parsed.into_iter().chain(encrypted.as_slice().try_into().map(EncryptedToken))
        {
            assert_eq!(forged.open(&keys).is_ok(), forged == real.encrypted);
        }
    }
}

#[derive(arbitrary::Arbitrary)]
enum Write {
    /// Any records, under checksums that hold.
    Frame {
        number: u8,
        records: Vec<u8>,
    },
    Damage(Edit),
}

/// A segment of the journal. Whatever is read from it can be written and read again.
pub fn journal(bytes: &[u8]) {
    const STAMP: Stamp = Stamp(9);
    const FIRST: FrameNumber = FrameNumber(1);
    let mut file = Vec::new();
    for write in crate::script(bytes, 8) {
        match write {
            Write::Frame { number, records } => {
                let fields = [STAMP.0, number.into(), records.len() as u64];
                let mut header = fields.map(u64::to_le_bytes).concat();
                header.extend(crc32fast::hash(&records).to_le_bytes());
                header.extend(crc32fast::hash(&header).to_le_bytes());
                file.resize(file.len().next_multiple_of(BLOCK_BYTES), 0);
                file.extend(header.into_iter().chain(records));
            }
            Write::Damage(edit) => edit.apply(&mut file),
        }
    }
    let frames = segment::parse(&file, STAMP, FIRST).map_or(Vec::new(), |parsed| parsed.frames);
    for ops in frames {
        let (count, mut again) = (ops.len(), Vec::new());
        let batch = Batch { ops, bytes: file.clone(), ..Batch::default() };
        let sink = |blocks: &[u8]| std::io::Write::write_all(&mut again, blocks);
        FrameWriter::new(1).write((STAMP, FIRST), &[batch], sink).expect("memory takes any write");
        let again = segment::parse(&again, STAMP, FIRST);
        assert_eq!(again.map(|parsed| parsed.frames[0].len()), Ok(count));
    }
}
