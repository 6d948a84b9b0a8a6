"""The encoding of section 1. A codec reads from a stream, and writes to bytes."""

import io
import struct
from collections import namedtuple
from types import SimpleNamespace

Codec = namedtuple("Codec", "read write")
Chosen = namedtuple("Chosen", "kind value")


class Malformed(ValueError):
    """The bytes are not the one spelling of a value."""


def decode(codec, data):
    try:
        value = codec.read(io.BytesIO(data))
    except (IndexError, OverflowError, UnicodeDecodeError) as error:
        raise Malformed(error) from error
    # This refuses trailing bytes, padded integers, and maps that are out of order or repeat a key.
    if codec.write(value) != data:
        raise Malformed("another spelling")
    return value


def take(stream, length):
    data = stream.read(length)
    if len(data) < length:
        raise Malformed("cut short")
    return data


def unsigned(bits):
    def read(stream):
        number = 0
        for shift in range(0, bits, 7):
            byte = take(stream, 1)[0]
            number |= (byte & 0x7F) << shift
            if byte < 0x80 and number < 1 << bits:
                return number
        raise Malformed("too large for its type")

    def write(number):
        data = bytearray()
        while number >= 0x80:
            data.append(number & 0x7F | 0x80)
            number >>= 7
        return bytes(data) + bytes([number])

    return Codec(read, write)


def fixed(length):
    return Codec(lambda stream: take(stream, length), bytes)


def converted(codec, after_reading, before_writing):
    return Codec(lambda stream: after_reading(codec.read(stream)), lambda value: codec.write(before_writing(value)))


U8 = converted(fixed(1), int.from_bytes, int.to_bytes)
U32, U64 = unsigned(32), unsigned(64)
I64 = converted(U64, lambda n: -(n + 1) // 2 if n % 2 else n // 2, lambda n: 2 * n if n >= 0 else -2 * n - 1)
BOOL = converted(U32, bool, int)
F64 = converted(fixed(8), lambda data: struct.unpack("<d", data)[0], struct.Struct("<d").pack)
B32, B64 = fixed(32), fixed(64)
BYTES = Codec(lambda stream: take(stream, U64.read(stream)), lambda data: U64.write(len(data)) + data)
STRING = converted(BYTES, bytes.decode, str.encode)
NOTHING = Codec(lambda stream: None, lambda value: b"")


def list_of(codec):
    return Codec(
        lambda stream: [codec.read(stream) for _ in range(U64.read(stream))],
        lambda values: U64.write(len(values)) + b"".join(map(codec.write, values)),
    )


def tuple_of(*codecs):
    return Codec(
        lambda stream: tuple(codec.read(stream) for codec in codecs),
        lambda values: b"".join(codec.write(value) for codec, value in zip(codecs, values, strict=True)),
    )


def map_of(key, value):
    return converted(list_of(tuple_of(key, value)), dict, lambda mapping: sorted(mapping.items()))


def set_of(key):
    return converted(list_of(key), set, sorted)


def optional(codec):
    return Codec(
        lambda stream: codec.read(stream) if BOOL.read(stream) else None,
        lambda value: b"\0" if value is None else b"\1" + codec.write(value),
    )


def fields(**codecs):
    return converted(
        tuple_of(*codecs.values()),
        lambda values: SimpleNamespace(**dict(zip(codecs, values, strict=True))),
        lambda value: [getattr(value, name) for name in codecs],
    )


def choice(**codecs):
    kinds = list(codecs)

    def read(stream):
        kind = kinds[U32.read(stream)]
        return Chosen(kind, codecs[kind].read(stream))

    return Codec(read, lambda chosen: U32.write(kinds.index(chosen.kind)) + codecs[chosen.kind].write(chosen.value))
