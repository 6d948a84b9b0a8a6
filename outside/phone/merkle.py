"""Merkle trees and their proofs, by RFC 9162, section 2.1."""

from .messages import sha256


def parent(left, right):
    return sha256(b"\1" + left + right)


def roots(leaves):
    """The root of every prefix of the leaves, by size."""
    found, peaks = [sha256(b"")], []
    for size, node in enumerate(leaves, 1):
        for _ in range((size & -size).bit_length() - 1):
            node = parent(peaks.pop(), node)
        peaks.append(node)
        for peak in reversed(peaks[:-1]):
            node = parent(peak, node)
        found.append(node)
    return found


def climb(index, last, start, proof):
    """Follows a proof from a node. Returns the root over what is left of it and the whole root, or None."""
    left = whole = start
    for sibling in proof:
        if last == 0:
            return None
        if index % 2 or index == last:
            left, whole = parent(sibling, left), parent(sibling, whole)
            while index and index % 2 == 0:
                index, last = index // 2, last // 2
        else:
            whole = parent(whole, sibling)
        index, last = index // 2, last // 2
    return (left, whole) if last == 0 else None


def is_included(leaf, index, proof, checkpoint):
    reached = climb(index, checkpoint.size - 1, leaf, proof) if index < checkpoint.size else None
    return reached is not None and reached[1] == checkpoint.root


def extends(new, old, proof):
    if old.size in (0, new.size):
        return not proof and (old.size == 0 or old.root == new.root)
    if old.size > new.size or not proof:
        return False
    if old.size.bit_count() == 1:
        proof = [old.root, *proof]
    index, last = old.size - 1, new.size - 1
    while index % 2:
        index, last = index // 2, last // 2
    return climb(index, last, proof[0], proof[1:]) == (old.root, new.root)
