#include "regions/json_syntax.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/in_parallel.h"
#include "regions/threads_for_vertices.h"

namespace patchcensus {
namespace {

// The compiler's own vectors, of a size that every processor has. Highway would need a choice at
// run time, which costs more than the work on one number.
constexpr size_t lanes = 16;
constexpr size_t block_bytes = 64;
using Letters [[gnu::vector_size(lanes)]] = uint8_t;

// Past its end, the text reads as zeros.
Letters letters_at(std::string_view text, size_t at) {
  Letters letters{};
  if (text.size() - at >= lanes) [[likely]] {
    std::memcpy(&letters, text.data() + at, lanes);
    return letters;
  }
  std::array<char, lanes> tail{};
  text.copy(tail.data(), lanes, at);
  return std::bit_cast<Letters>(tail);
}

// One bit for each lane of a comparison. The product gathers the top bits of eight bytes in one.
uint32_t bits_of(auto comparison) {
  const auto gather = [](uint64_t bytes) {
    return (bytes & 0x8080808080808080) * 0x0002040810204081 >> 56;
  };
  const auto halves = std::bit_cast<std::array<uint64_t, 2>>(comparison);
  return gather(halves[0]) | gather(halves[1]) << 8;
}

uint32_t digits_at(std::string_view text, size_t at) {
  return bits_of(letters_at(text, at) - '0' < 10);
}

// Brackets, braces and quotation marks. A brace is a bracket with one more bit set.
uint32_t structure_at(std::string_view text, size_t at) {
  const Letters letters = letters_at(text, at);
  const Letters braces = letters | 0x20;
  return bits_of((braces == '{') | (braces == '}') | (letters == '"'));
}

// Passes over blocks that hold no string and too few closing brackets to end the value, which is
// nearly all of a list of coordinates. Counting is much quicker than visiting each bracket.
size_t skip_blocks(std::string_view text, size_t at, int& depth) {
  const auto sum_of = [](Letters counts) {
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(counts);
    return static_cast<int>((halves[0] + halves[1]) * 0x0101010101010101 >> 56);
  };
  for (; at + block_bytes <= text.size(); at += block_bytes) {
    Letters opening{};
    Letters closing{};
    Letters quotes{};
    for (size_t i = 0; i < block_bytes; i += lanes) {
      const Letters letters = letters_at(text.substr(at, block_bytes), i);
      opening -= (letters | 0x20) == '{';  // True is -1.
      closing -= (letters | 0x20) == '}';
      quotes -= letters == '"';
    }
    if (sum_of(quotes) > 0 || sum_of(closing) >= depth) break;
    depth += sum_of(opening) - sum_of(closing);
  }
  return at;
}

// From its opening quotation mark, or npos if it has no end.
size_t string_length(std::string_view text) {
  for (size_t end = text.find('"', 1); end != text.npos; end = text.find('"', end + 1)) {
    const size_t backslashes = end - 1 - text.find_last_not_of('\\', end - 1);
    if (backslashes % 2 == 0) return end + 1;
  }
  return text.npos;
}

// In a job, a feature lies within the job, its regions, and their list of features.
constexpr int feature_depth = 3;
constexpr size_t least_bytes_put_off = 512;

// Each method passes over what it is named for, and says whether that was there and well formed.
// The rare hard cases (escapes, UTF-8, and numbers that may overflow) are left to the library.
class Checker {
 public:
  // If `put_off` is set, it gets the large values at the depth of features, which stay unchecked.
  explicit Checker(std::string_view text, std::vector<std::string_view>* put_off = nullptr)
      : text_(text), put_off_(put_off) {}

  JsonSyntax check(int depth = 0) {
    if (depth == 0) word("\xEF\xBB\xBF");  // A byte order mark.
    if (value(depth) && at_ == text_.size()) return JsonSyntax::valid;
    return is_too_deep_ ? JsonSyntax::too_deep : JsonSyntax::invalid;
  }

 private:
  [[nodiscard]] char next() const { return at_ < text_.size() ? text_[at_] : '\0'; }

  bool letter(char wanted) {
    if (next() != wanted) return false;
    ++at_;
    return true;
  }

  bool word(std::string_view wanted) {
    if (!text_.substr(at_).starts_with(wanted)) return false;
    at_ += wanted.size();
    return true;
  }

  void spaces() {
    while (next() == ' ' || next() == '\n' || next() == '\r' || next() == '\t') ++at_;
  }

  bool digits() {
    const size_t start = at_;
    for (size_t count = lanes; count == lanes; at_ += count) {
      count = std::countr_one(digits_at(text_, at_));
    }
    return at_ > start;
  }

  bool number() {
    constexpr size_t most_safe_digits = 200;  // With an exponent below 100.
    const size_t start = at_;
    at_ += next() == '-' ? 1 : 0;
    if (!letter('0') && !digits()) return false;
    if (letter('.') && !digits()) return false;
    size_t exponent_at = at_;
    if (letter('e') || letter('E')) {
      if (!letter('-')) letter('+');
      exponent_at = at_;
      if (!digits()) return false;
    }
    return (at_ - start <= most_safe_digits && at_ - exponent_at <= 2) ||
           nlohmann::json::accept(text_.substr(start, at_ - start));
  }

  bool string() {
    const size_t length = next() == '"' ? string_length(text_.substr(at_)) : text_.npos;
    if (length == text_.npos) return false;
    const std::string_view quoted = text_.substr(at_, length);
    at_ += length;
    uint8_t unusual = 0;
    for (const uint8_t c : quoted) unusual |= static_cast<uint8_t>(c < ' ' || c > '~' || c == '\\');
    return unusual == 0 || nlohmann::json::accept(quoted);
  }

  bool key() {
    spaces();
    if (!string()) return false;
    spaces();
    return letter(':');
  }

  // From after the opening bracket or brace.
  bool elements(char closing, int depth) {
    is_too_deep_ = depth > max_json_depth;
    if (is_too_deep_) return false;
    spaces();
    if (letter(closing)) return true;
    while ((closing == ']' || key()) && value(depth)) {
      if (!letter(',')) return letter(closing);
    }
    return false;
  }

  bool puts_off(int depth) {
    if (put_off_ == nullptr || depth != feature_depth || (next() | 0x20) != '{') return false;
    const size_t length = nested_length(text_.substr(at_));
    if (length < least_bytes_put_off) return false;
    put_off_->push_back(text_.substr(std::exchange(at_, at_ + length), length));
    return true;
  }

  // With the spaces around it.
  bool value(int depth) {
    spaces();
    const bool is_valid = puts_off(depth) ? true
                          : letter('[')   ? elements(']', depth + 1)
                          : next() == '"' ? string()
                          : next() <= '9' ? number()
                          : letter('{')   ? elements('}', depth + 1)
                                          : word("true") || word("false") || word("null");
    spaces();
    return is_valid;
  }

  std::string_view text_;
  std::vector<std::string_view>* put_off_;
  size_t at_ = 0;
  bool is_too_deep_ = false;
};

}  // namespace

// Finding where a feature ends is much quicker than checking it, so threads share out the checks.
// If any fails, one check of the whole text says what comes first.
JsonSyntax check_json(std::string_view text) {
  const size_t threads = threads_for_vertices(text.size() / usual_bytes_per_vertex);
  std::vector<std::string_view> features;
  if (threads > 1 && Checker(text, &features).check() == JsonSyntax::valid) {
    std::atomic<bool> are_valid = true;
    in_parallel(threads, features.size(), [&](const auto& next) {
      while (const auto i = next()) {
        if (Checker(features[*i]).check(feature_depth) != JsonSyntax::valid) are_valid = false;
      }
    });
    if (are_valid) return JsonSyntax::valid;
  }
  return Checker(text).check();
}

size_t nested_length(std::string_view text) {
  if (text.front() == '"') return string_length(text);
  int depth = 0;
  for (size_t at = 0, next = 0; at < text.size(); at = next) {
    if (depth > 2) at = skip_blocks(text, at, depth);
    uint64_t marks = 0;
    for (next = at; next < std::min(at + block_bytes, text.size()); next += lanes) {
      marks |= uint64_t{structure_at(text, next)} << (next - at);
    }
    for (; marks != 0; marks &= marks - 1) {
      const size_t i = at + std::countr_zero(marks);
      if (text[i] == '"') {
        next = i + std::min(string_length(text.substr(i)), text.size() - i);
        break;
      }
      depth += (text[i] | 0x20) == '{' ? 1 : -1;
      if (depth == 0) return i + 1;
    }
  }
  return text.size();
}

}  // namespace patchcensus
