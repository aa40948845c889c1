// Two of Parquet's encodings, as Encodings.md in its specification defines them. The readers accept
// only the variants that the writers choose, and report anything else as a flaw of the Reader.
#pragma once

#include <span>

#include "base/bytes.h"

namespace patchcensus {

// DELTA_BINARY_PACKED: the differences between neighbours, 32 at a time in as few bits as they
// need. Requires: there is at least one value.
void write_deltas(Writer& out, std::span<const int64_t> values);
void read_deltas(Reader& in, std::span<int64_t> values);

// RLE_DICTIONARY: a width in bits, and then indexes as runs of one value and as literal lists.
//
// The width is always a whole number of bytes. zstd finds the common indexes only if they are
// aligned with bytes, and then gives them fewer bits than tight packing would.
void write_indexes(Writer& out, std::span<const uint32_t> indexes);
void read_indexes(Reader& in, std::span<uint32_t> indexes);

// Definition levels, which say which rows have a value: their size, and then runs of 1 and of 0.
// A NaN has no value.
void write_presence(Writer& out, std::span<const double> values, size_t nulls);

// Sets each row to NaN or to zero, and returns the number of zeros: the rows that have a value.
size_t read_presence(Reader& in, std::span<double> values);

}  // namespace patchcensus
