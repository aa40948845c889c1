// The bytes of a value that is made of numbers, vectors, and structs that list their members:
//
//     auto fields() { return std::tie(sum, corners); }
//
// If a struct has `is_sound()`, a value that fails it is malformed.
#pragma once

#include <concepts>
#include <tuple>
#include <vector>

#include "base/bytes.h"

namespace patchcensus {

template <class T>
void write_fields(Writer& out, const T& value) {
  if constexpr (std::same_as<T, Uint128> || std::same_as<T, Int128>) {
    const auto low =
        static_cast<int64_t>(value);  // So that small numbers of either sign are short.
    out.signed_number(low);
    out.signed_number(static_cast<int64_t>((static_cast<Uint128>(value) - low) >> 64));
  } else if constexpr (std::integral<T>) {
    out.signed_number(static_cast<int64_t>(value));
  } else if constexpr (std::floating_point<T>) {
    out.fixed(value);
  } else if constexpr (requires { value.capacity(); }) {
    out.number(value.size());
    for (const auto& each : value) write_fields(out, each);
  } else {
    // One list of members serves both directions, and nothing is changed through it here.
    std::apply([&](const auto&... each) { (write_fields(out, each), ...); },
               const_cast<T&>(value).fields());
  }
}

template <class T>
void read_fields(Reader& in, T& value) {
  if constexpr (std::same_as<T, Uint128> || std::same_as<T, Int128>) {
    const int64_t low = in.signed_number();
    value = static_cast<T>((static_cast<Uint128>(in.signed_number()) << 64) + low);
  } else if constexpr (std::integral<T>) {
    value = static_cast<T>(in.signed_number());
  } else if constexpr (std::floating_point<T>) {
    value = in.fixed<T>();
  } else if constexpr (requires { value.capacity(); }) {
    value.resize(in.count());
    for (auto& each : value) read_fields(in, each);
  } else {
    std::apply([&](auto&... each) { (read_fields(in, each), ...); }, value.fields());
    if constexpr (requires { value.is_sound(); }) in.require(value.is_sound());
  }
}

}  // namespace patchcensus
