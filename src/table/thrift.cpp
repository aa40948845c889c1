#include "table/thrift.h"

namespace patchcensus {
namespace {

constexpr int max_depth = 16;

// A list of this many items or more gives its size in a varint of its own.
constexpr size_t long_list = 15;

uint8_t two_nibbles(size_t high, ThriftType low) {
  return static_cast<uint8_t>(high << 4 | static_cast<uint8_t>(low));
}

}  // namespace

Writer& ThriftWriter::begin(int id, ThriftType type) {
  out_.fixed(two_nibbles(id - last_id_, type));
  last_id_ = id;
  return out_;
}

Writer& ThriftWriter::list(int id, ThriftType item_type, size_t size) {
  begin(id, ThriftType::list).fixed(two_nibbles(std::min(size, long_list), item_type));
  if (size >= long_list) out_.number(size);
  return out_;
}

bool ThriftField::advance() {
  const auto byte = in_.fixed<uint8_t>();
  if (byte == 0) return false;
  id_ += byte >> 4;
  type_ = static_cast<ThriftType>(byte & 15);
  was_read_ = false;
  return in_.require(byte >> 4 != 0 && id_ <= INT16_MAX && depth_ <= max_depth);
}

bool ThriftField::expect(ThriftType type) {
  was_read_ = true;
  return in_.require(type_ == type);
}

uint64_t ThriftField::count() {
  expect(type_ == ThriftType::i32 ? ThriftType::i32 : ThriftType::i64);
  const int64_t value = in_.signed_number();
  return in_.require(value >= 0) ? value : 0;
}

std::pair<ThriftType, size_t> ThriftField::begin_list() {
  expect(ThriftType::list);
  const auto byte = in_.fixed<uint8_t>();
  const size_t size = byte >> 4;
  return {static_cast<ThriftType>(byte & 15), size == long_list ? in_.count() : size};
}

void ThriftField::skip() {
  if (type_ != ThriftType::list) return skip_value(type_);
  const auto [item_type, size] = begin_list();
  for (size_t i = 0; i < size && in_.ok(); ++i) skip_value(item_type);
}

void ThriftField::skip_value(ThriftType type) {
  if (type == ThriftType::structure) {
    read_struct(in_, [](ThriftField& /*unread*/) {}, depth_ + 1);
  } else if (type == ThriftType::binary) {
    in_.text();
  } else if (in_.require(type == ThriftType::i32 || type == ThriftType::i64)) {
    in_.number();
  }
}

}  // namespace patchcensus
