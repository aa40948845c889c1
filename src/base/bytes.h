// Writes and reads the byte formats that we store and send.
//
// Numbers are LEB128 varints unless said to be fixed, and little-endian. A Reader never throws
// and never reads past its input: after the first flaw it returns zeros and `ok()` is false, so a
// decoder asks once, at its end.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/wide.h"

namespace patchcensus {

static_assert(std::endian::native == std::endian::little, "the byte formats are little-endian");

class Writer {
 public:
  void number(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<char>(value | 0x80));
    bytes_.push_back(static_cast<char>(value));
  }
  void wide_number(Uint128 value) {
    for (; value > UINT64_MAX; value >>= 7) bytes_.push_back(static_cast<char>(value | 0x80));
    number(static_cast<uint64_t>(value));
  }
  void signed_number(int64_t value) {
    number((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
  }
  template <class T>
  void fixed(const T& value) {
    bytes_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  void text(std::string_view value) {
    number(value.size());
    raw(value);
  }
  void raw(std::string_view value) { bytes_.append(value); }

  void reserve(size_t size) { bytes_.reserve(size); }
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] std::string take() { return std::move(bytes_); }

 private:
  std::string bytes_;
};

class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  uint64_t number() { return varint<uint64_t, 64>(); }
  // Of at most 98 bits, so that many can be added.
  Uint128 wide_number() { return varint<Uint128, 98>(); }
  uint64_t number_up_to(uint64_t most) {
    const uint64_t value = number();
    return require(value <= most) ? value : 0;
  }
  int64_t signed_number() {
    const uint64_t value = number();
    return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
  }
  // The length of a list whose items take a byte or more each, so a lie cannot exhaust memory.
  size_t count() { return number_up_to(rest_.size()); }
  template <class T>
  T fixed() {
    T value{};
    const std::string_view bytes = raw(sizeof value);
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }
  std::string_view text() { return raw(number()); }
  std::string_view raw(size_t size) {
    if (!require(size <= rest_.size())) return {};
    const std::string_view bytes = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return bytes;
  }

  // Lets a decoder report a flaw of its own.
  bool require(bool condition) {
    if (!condition) {
      ok_ = false;
      rest_ = {};
    }
    return condition;
  }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] std::string_view rest() const { return rest_; }
  [[nodiscard]] bool at_end() const { return rest_.empty(); }
  [[nodiscard]] bool finished() const { return ok_ && rest_.empty(); }

 private:
  template <class Number, int Bits>
  Number varint() {
    Number value = 0;
    for (int shift = 0; shift < Bits && !rest_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      value |= Number{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    require(false);
    return 0;
  }

  std::string_view rest_;
  bool ok_ = true;
};

[[nodiscard]] uint64_t checksum(std::string_view bytes);

// A format's name and version, such as "PCmap001". It changes whenever the layout does.
using FormatTag = std::string_view;

// Frames a body as  tag | body | checksum of both.
[[nodiscard]] std::string seal(FormatTag tag, std::string_view body);

// The checksum that `sealed` ends with, unverified.
[[nodiscard]] inline uint64_t seal_of(std::string_view sealed) {
  return Reader(sealed.substr(sealed.size() - std::min<size_t>(sealed.size(), 8)))
      .fixed<uint64_t>();
}

[[nodiscard]] bool is_intact(std::string_view sealed);

// The body inside `sealed`, or Problem::damaged with a phrase that can follow the object's name.
[[nodiscard]] Result<std::string_view> unseal(FormatTag tag, std::string_view sealed);

// The same, for bytes that is_intact has just passed.
[[nodiscard]] Result<std::string_view> body_of(FormatTag tag, std::string_view sealed);

}  // namespace patchcensus
