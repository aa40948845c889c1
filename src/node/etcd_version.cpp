#include "node/etcd_version.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <array>
#include <thread>

#include "node/process.h"

namespace patchcensus {
namespace {

// Those of Debian 12 and 13. To add one, put it first on the PATH and run `./dev test all`.
constexpr std::array<std::string_view, 2> tested_versions = {"3.4.23", "3.5.16"};

// A run that was killed, or could not start for lack of memory, says nothing about the version.
Result<std::string> ask_for_version(const std::string& program) {
  using namespace std::chrono_literals;
  const auto give_up = std::chrono::steady_clock::now() + 10s;
  for (int tries = 1;; ++tries) {
    auto said = output_of({{program, "--version"}}, tries * 10s);
    if (said || (tries >= 3 && std::chrono::steady_clock::now() > give_up)) return said;
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

Result<> check_etcd_version(const Settings& settings) {
  TRY_ASSIGN(const std::string program, find_program(settings.etcd_program));
  TRY_ASSIGN(const std::string said, ask_for_version(program));
  constexpr std::string_view label = "etcd Version: ";
  std::string version = "of no known version";
  if (const size_t found = said.find(label); found != std::string::npos) {
    const size_t start = found + label.size();
    version = said.substr(start, said.find('\n', start) - start);
  }
  if (std::ranges::count(tested_versions, version) > 0) return {};
  return fail(Problem::bad_input,
              "{} is etcd {}, and only {} are tested with the ledger; install patchcensus's wheel, "
              "which has its own, or name one of those in the setting etcd_program.",
              program, version, fmt::join(tested_versions, " and "));
}

}  // namespace patchcensus
