// fuzz                                       lists the targets
// fuzz --target=NAME CORPUS [libFuzzer's options]    adds the seeds to that folder, and fuzzes
// fuzz --target=NAME FILE                    replays one input
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "base/bytes.h"
#include "base/check.h"
#include "fuzz/target.h"

namespace {

using namespace patchcensus::fuzz;

Decoder chosen;

void write_seeds(const std::filesystem::path& corpus) {
  size_t number = 0;
  for (const std::string& seed : chosen.seeds()) {
    std::ofstream(corpus / fmt::format("seed-{}", number++), std::ios::binary) << seed;
  }
}

}  // namespace

// These take the place of libxxhash's in this program. With every checksum zero, a mutated input
// gets past them all, nested ones too, as one written by a hostile or mistaken encoder would.
extern "C" uint64_t XXH3_64bits(const void* /*bytes*/, size_t /*size*/) {
  return 0;
}
extern "C" uint64_t XXH3_64bits_dispatch(const void* /*bytes*/, size_t /*size*/) {
  return 0;
}

extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  CHECK(patchcensus::checksum("any") == 0, "real checksums would stop every mutated input");
  std::vector<Decoder> targets;
  for (const auto& some : {map_targets(), region_targets(), result_targets(), table_targets(),
                           wire_targets(), text_targets()}) {
    targets.insert(targets.end(), some.begin(), some.end());
  }
  for (const Decoder& target : targets) {
    if (*argc < 3 || (*argv)[1] != fmt::format("--target={}", target.name)) continue;
    chosen = target;
    if (std::filesystem::is_directory((*argv)[2])) write_seeds((*argv)[2]);
    return 0;
  }
  for (const Decoder& target : targets) fmt::print("{}\n", target.name);
  std::exit(*argc == 1 ? 0 : 2);
}

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, size_t size) {
  chosen.run({bytes, size});
  return 0;
}
