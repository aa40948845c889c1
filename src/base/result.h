// How a function says that the world let it down: a bad file, a full disk, a silent peer.
// For our own mistakes, see check.h.
#pragma once

#include <fmt/format.h>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace patchcensus {

// What the caller can do about an error. It decides the exit status and the HTTP status.
enum class Problem {
  bad_input,    // The request or the file is wrong; only the user can mend it.
  not_found,    // The thing named does not exist.
  denied,       // The credentials are missing or do not suffice.
  conflict,     // The request contradicts the present state.
  overloaded,   // Refused for now, because a queue is at its ceiling.
  unavailable,  // A disk, the store or a peer did not answer; trying again may work.
  damaged,      // Stored or received bytes are not what was written.
  failed,       // Anything else that trying again will not mend.
};

struct Error {
  Problem problem = Problem::failed;
  std::string message;  // One sentence: what, where, and what to do next.
};

template <class T = void>
using Result = tl::expected<T, Error>;

template <class... Args>
[[nodiscard]] tl::unexpected<Error> fail(Problem problem, fmt::format_string<Args...> sentence,
                                         Args&&... args) {
  return tl::unexpected(Error{problem, fmt::format(sentence, std::forward<Args>(args)...)});
}

[[nodiscard]] inline tl::unexpected<Error> fail(Error error) {
  return tl::unexpected(std::move(error));
}

}  // namespace patchcensus

// Returns the error of a failed step to the caller:  TRY(store.put(key, bytes));
#define TRY(step)                                                 \
  do {                                                            \
    if (auto try_outcome = (step); !try_outcome) {                \
      return ::patchcensus::fail(std::move(try_outcome.error())); \
    }                                                             \
  } while (false)

// The same for a step with a value:  TRY_ASSIGN(const auto bytes, store.get(key));
#define TRY_ASSIGN(target, step) TRY_ASSIGN_AS(TRY_JOIN(try_outcome_, __COUNTER__), target, step)
#define TRY_ASSIGN_AS(outcome, target, step)                            \
  auto outcome = (step);                                                \
  if (!outcome) return ::patchcensus::fail(std::move(outcome.error())); \
  target = std::move(*outcome)
#define TRY_JOIN(a, b) TRY_JOIN_EXPANDED(a, b)
#define TRY_JOIN_EXPANDED(a, b) a##b
