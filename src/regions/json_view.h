// Reads JSON where it lies, without building a tree.
//
// A tree of values takes up to thirty times the memory of its text, and the sender chooses how
// much. A view is only a range of the text. The price is that finding a member scans its object.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace patchcensus {

class JsonView {
 public:
  class Iterator;

  JsonView() = default;  // null

  // Fails unless `text` is a JSON object, nested no deeper than is safe to walk, in which no object
  // has a key twice. The text must outlive the view.
  [[nodiscard]] static Result<JsonView> of_object(std::string_view text);

  // Requires: of_object has accepted it. That of 0.2.0 let keys repeat, and the first then counts.
  [[nodiscard]] static JsonView of_checked_object(std::string_view text);

  [[nodiscard]] std::string_view text() const { return text_; }
  [[nodiscard]] bool is_null() const { return text_ == "null"; }
  [[nodiscard]] bool is_array() const { return text_.front() == '['; }
  [[nodiscard]] bool is_object() const { return text_.front() == '{'; }
  [[nodiscard]] bool is_string() const { return text_.front() == '"'; }

  // Empty unless it is a string.
  [[nodiscard]] std::string string() const;
  [[nodiscard]] std::optional<double> number() const;
  [[nodiscard]] std::optional<std::array<double, 2>> first_two_numbers() const;  // Of an array.

  // The first member of that name.
  [[nodiscard]] std::optional<JsonView> find(std::string_view key) const;
  [[nodiscard]] JsonView operator[](std::string_view key) const;  // null if there is none.

  // The same for several keys, in one scan.
  template <size_t Count>
  [[nodiscard]] std::array<JsonView, Count> members(
      const std::array<std::string_view, Count>& keys) const;

  // The elements of an array, or the values of an object. Anything else has none.
  [[nodiscard]] Iterator begin() const;
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }

 private:
  explicit JsonView(std::string_view text) : text_(text) {}

  std::string_view text_ = "null";
};

class JsonView::Iterator {
 public:
  [[nodiscard]] JsonView operator*() const { return JsonView(value_); }
  [[nodiscard]] JsonView key() const { return key_.empty() ? JsonView() : JsonView(key_); }
  bool operator==(std::default_sentinel_t /*end*/) const { return value_.empty(); }
  Iterator& operator++();

 private:
  friend JsonView;

  bool has_keys_ = false;
  std::string_view rest_;
  std::string_view key_;
  std::string_view value_;
};

template <size_t Count>
std::array<JsonView, Count> JsonView::members(
    const std::array<std::string_view, Count>& keys) const {
  std::array<JsonView, Count> values;
  std::array<bool, Count> is_found{};
  for (Iterator member = begin(); is_object() && member != end(); ++member) {
    const size_t i = std::ranges::find(keys, member.key().string()) - keys.begin();
    if (i < Count && !std::exchange(is_found[i], true)) values[i] = *member;
  }
  return values;
}

}  // namespace patchcensus
