// The addresses of the hosts that this process talks to again and again.
//
// A lookup may take longer than a whole request to a control node is given, and a name server may
// be away while every node is up. So names are looked up on threads of their own, at most once a
// second while they are in use, and callers get the last addresses that were found.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

// By then glibc has given up: it tries each of three name servers twice, for 5 s.
inline constexpr std::chrono::seconds time_for_a_lookup(30);

struct NamedHost {
  std::string name;
  std::string port;
};

// Nothing if the URL needs no lookup, as with an address or "localhost".
[[nodiscard]] std::optional<NamedHost> named_host_of(const std::string& url);

// They are written as in a URL, in the order in which to try them. Only until the name's first
// lookup has ended does this wait, and for `patience` at most. Link-local addresses are left
// out, so there may be none.
[[nodiscard]] Result<std::vector<std::string>> addresses_of(const std::string& name,
                                                            std::chrono::milliseconds patience);

}  // namespace patchcensus
