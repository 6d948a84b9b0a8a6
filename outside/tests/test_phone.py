"""The phone against docs/protocol-vectors.json."""

import json
import re
from fractions import Fraction
from hashlib import sha256, shake_256
from pathlib import Path
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from pyhpke import KEMKey, KEMKeyPair

from phone import counting, domains, merkle, oblivious, postcard, questions, recovery, sealing, steps, tokens
from phone.checkpoints import witnessed
from phone.endorsements import read_endorsers
from phone.messages import ENTRY, TRUST, VIEW, entry_id
from phone.phone import Phone
from phone.refusal import Refusal

DOCS = Path(__file__).parents[2] / "docs"
VECTORS = json.loads((DOCS / "protocol-vectors.json").read_text())
NOW = VECTORS["witnessed_time"]
unhex = bytes.fromhex


class Front:
    def __init__(self, responses):
        self.responses, self.uploads = {path: unhex(body) for path, body in responses.items()}, []

    def get(self, path):
        return self.responses.get(path)

    def upload(self, body, gateway):
        self.uploads.append(body)


def recipient_secrets():
    seeds = shake_256(unhex(VECTORS["upload"]["recipient_secret"])).digest(96)
    return MLKEM768PrivateKey.from_seed_bytes(seeds[:64]), X25519PrivateKey.from_private_bytes(seeds[64:])


def new_phone():
    phone = Phone(
        postcard.decode(TRUST, unhex(VECTORS["trust"]["bytes"])),
        read_endorsers(VECTORS["endorsers"]),
        VECTORS["phone"]["columns"],
        counting.Limits(),
        is_first_installation=True,
    )
    for warning in VECTORS["phone"]["warnings"]:
        phone.warn(warning)
    return phone


def key_pair(secret):
    secret = oblivious.SUITE.kem.deserialize_private_key(unhex(secret))
    return KEMKeyPair(secret, KEMKey.from_pyca_cryptography_key(secret.raw.public_key()))


def test_the_entries_decode_and_hash_to_the_checkpoint():
    entries = [unhex(entry["bytes"]) for entry in VECTORS["entries"]]
    assert [postcard.decode(ENTRY, entry).kind for entry in entries] == [[*e["value"]][0] for e in VECTORS["entries"]]
    earlier = witnessed(VECTORS["earlier_checkpoint"], new_phone().trust)
    assert merkle.roots(map(entry_id, entries))[earlier.size] == earlier.root


@pytest.mark.parametrize("spelling", ["8500", "0500", "ffffffff1f", ""])
def test_other_spellings_are_refused(spelling):
    with pytest.raises(postcard.Malformed):
        postcard.decode(postcard.U32, unhex(spelling))


@pytest.mark.parametrize("earlier", [False, True])
def test_the_upload_is_the_vectors(earlier):
    phone, expected = new_phone(), VECTORS["upload"]
    if earlier:
        phone.checkpoint = witnessed(VECTORS["earlier_checkpoint"], phone.trust)
    verified = phone.refresh(Front(VECTORS["responses"]), NOW)
    record = phone.count(verified)
    assert (phone.checkpoint.time, record.hex()) == (NOW, expected["record"])
    # The library's ML-KEM takes no randomness from its caller, so that half is read back from the vector.
    ciphertext = unhex(expected["bytes"])[69 : 69 + 1088]
    ephemeral = X25519PrivateKey.from_private_bytes(unhex(expected["random"])[32:])
    chosen = recipient_secrets()[0].decapsulate(ciphertext), ciphertext, ephemeral
    upload = sealing.seal(phone.digest, verified.id, verified.key, verified.slot, record, chosen)
    assert upload.body.hex() == expected["bytes"]
    assert upload.receipts == {unhex(expected[meaning]): meaning for meaning in ["saved", "closed", "refused"]}


def test_what_the_phone_seals_opens_under_another_implementation_of_the_hybrid():
    phone = new_phone()
    verified = phone.refresh(Front(VECTORS["responses"]), NOW)
    body = sealing.seal(phone.digest, verified.id, verified.key, verified.slot, b"counts").body
    suite = hpke.Suite(hpke.KEM.MLKEM768_X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)
    secret = hpke.MLKEM768X25519PrivateKey(*recipient_secrets())
    assert suite.decrypt(body[69:], secret, b"tally upload\n" + phone.digest + body[:69]) == b"counts"


def test_the_token_is_the_vectors():
    phone, expected = new_phone(), VECTORS["tokens"]
    offer = phone.refresh(Front(expected["responses"]), NOW).offer
    secrets = unhex(expected["nonce"]), unhex(expected["salt"]), int(expected["blind"], 16)
    blinding = tokens.Blinding(offer.issuers[0], phone.digest, expected["run"], *secrets)
    assert blinding.request.hex() == expected["request"]
    blinding.finish(unhex(expected["response"]))
    assert blinding.token.hex() == expected["token"]
    lot = tokens.lot(blinding.token, expected["day"])
    assert lot.to_bytes(8, "little").hex() == expected["lot"]
    assert tokens.picked_key(lot, offer.keys) == list(offer.keys)[expected["place"]]


def test_a_request_for_a_run_that_is_over_is_not_sent_again():
    phone, expected, asked = new_phone(), VECTORS["tokens"], []
    front, long_ago = Front(expected["responses"]), expected["run"] - 32
    phone.blindings[long_ago] = tokens.Blinding(phone.refresh(front, NOW).offer.issuers[0], phone.digest, long_ago)
    with pytest.raises(Refusal):
        phone.fetch_tokens(front, lambda day, _: asked.append(day), NOW)
    assert asked == [expected["run"]]


def test_the_encapsulation_is_the_pages_example():
    example = dict(re.findall(r"^([a-z' ]+?)  +([0-9a-f]+)$", (DOCS / "protocol.md").read_text(), re.MULTILINE))
    gateway = key_pair(example["gateway's secret"]).public_key.to_public_bytes()
    attempt = oblivious.Encapsulation(gateway, unhex(example["inner"]), b"\1", key_pair(example["ephemeral secret"]))
    assert attempt.request.hex() == example["request"]
    assert attempt.open(unhex(example["response"])).hex() == example["answer"]


def test_a_retry_is_the_same_bytes():
    phone, front = new_phone(), Front(VECTORS["responses"])
    for _ in range(2):
        with pytest.raises(Refusal):
            phone.check_in(front, NOW)
    assert front.uploads == [phone.pending.body] * 2


def test_nothing_is_sent_after_a_changed_bit_in_the_offer_or_its_proof():
    genuine = unhex(VECTORS["responses"]["/v1/view/0"])
    offer = postcard.decode(VIEW, genuine).offer
    start = genuine.index(offer.entry)
    for at in range(start, start + len(offer.entry) + 32 * len(offer.proof)):
        front = Front(VECTORS["responses"])
        front.responses["/v1/view/0"] = genuine[:at] + bytes([genuine[at] ^ 1]) + genuine[at + 1 :]
        with pytest.raises(Refusal):
            new_phone().check_in(front, NOW)
        assert not front.uploads


def test_nothing_is_sent_if_the_app_trusts_only_one_of_those_who_signed():
    for name in ["trial-1", "trial-3"]:
        phone, front = new_phone(), Front(VECTORS["responses"])
        phone.shelf.endorsers.keys.remove(unhex(VECTORS["endorsers"]["keys"][name]))
        with pytest.raises(Refusal) as refusal:
            phone.check_in(front, NOW)
        assert (refusal.value.code, front.uploads) == ("unendorsed", [])


def test_lots_pick_keys_as_the_protocol_says():
    picked = (tokens.picked_key(lot, {"a": 2, "b": 1, "c": 3}) for lot in range(7))
    assert "".join(picked) == "aabccca"


@pytest.mark.parametrize("vector", json.loads((DOCS / "question-vectors.json").read_text()))
def test_each_questions_rows_give_its_cells(vector):
    def dimension(column, domain):
        [(kind, terms)] = [(domain, None)] if domain == "opaque" else domain.items()
        terms = SimpleNamespace(**terms) if kind == "range" else terms
        return SimpleNamespace(column=column, domain=postcard.Chosen(kind, terms))

    job = SimpleNamespace(
        question=json.dumps(vector["question"]),
        notes=json.dumps(vector.get("notes", {})),
        dimensions=[dimension(**each) for each in vector["dimensions"]],
        counters=[SimpleNamespace(**each) for each in vector["counters"]],
        max_cohorts=vector["max_cohorts"],
    )
    expected = [(int(cohort, 16 if len(cohort) == 64 else 10), counts) for cohort, counts in vector["cells"]]
    coins = map(Fraction, vector.get("coins", []))
    assert sorted(counting.cells(job, {"t": vector["rows"]}, {}, lambda: next(coins))) == expected


@pytest.mark.parametrize("vector", json.loads((DOCS / "step-vectors.json").read_text()))
def test_each_uploads_rows_take_its_steps(vector):
    question, before = questions.read(json.dumps({"from": steps.TABLE, "steps": vector["steps"]})), steps.Progress()
    for upload in vector["uploads"]:
        after = steps.advance(before, question["steps"], upload["rows"])
        assert [row["step"] for row in steps.rows_between(before, after)] == upload["taken"]
        before = after


def test_a_question_from_the_future_is_not_read():
    assert questions.read('{"from": "warnings"}')
    for text in ['{"from": "warnings", "join": 1}', '{"from": "warnings", "where": {"like": []}}', "[]", ""]:
        assert questions.read(text) is None


@pytest.mark.parametrize(
    ("link", "domain"),
    [
        (" <HTTPS:bank.com@zoe.evil.top\\x>,", "evil.top"),
        ("https://www.B%C3%9Ccher。example/", "xn--bcher-kva.example"),
        (
            "a.secure-account-verification-center-support-login.example",
            "secure-account-verificat..in.example..c9c90666e9",
        ),
        ("http://192.168.0.1/", None),
        ("see evil.top", None),
    ],
)
def test_a_link_gives_the_domain_that_tallys_own_phone_keeps(link, domain):
    assert domains.registrable(link) == domain


def test_a_request_follows_from_the_recovery_secret_as_on_tallys_own_phone():
    request = recovery.blinding(b"\1" * 32, b"\xc0" * 255 + b"\x17", b"\2" * 32, 20_000).request
    assert sha256(request).hexdigest() == "3efc263dead1d32dde664f0a55ddf236cf500369765fc109473697d9caa3c347"


def test_a_reinstalled_phone_makes_the_same_request_and_waits_out_the_day():
    front, asked = Front(VECTORS["tokens"]["responses"]), []
    first, again, elsewhere = new_phone(), new_phone(), new_phone()
    again.vault = first.vault
    for phone in first, again, elsewhere:
        with pytest.raises(Refusal):
            phone.fetch_tokens(front, lambda _, request: asked.append(request), NOW)
    assert asked[0] == asked[1] != asked[2]
    assert (again.last_day, elsewhere.last_day) == (NOW // 86_400, -1)


def test_attachments_are_found_in_a_question_that_cannot_be_read():
    question = json.dumps({"from": "warnings", "rollout": {}, "attach": ["ab" * 32]})
    assert (questions.read(question), questions.attachments(question)) == (None, [b"\xab" * 32])
    assert not any(map(questions.attachments, ["", "[]", "{}", '{"attach": ["ab"]}']))
