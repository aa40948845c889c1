#include "raster/publishing/cleanup.h"

#include <gtest/gtest.h>
#include <fstream>
#include <latch>
#include <thread>

#include "support/scratch_folder.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

TEST(Cleanup, RemovesAFolderFromWhichAnotherThreadMovesFiles) {
  constexpr int files = 200;
  for (int round = 0; round < 20; ++round) {
    const ScratchFolder outer;
    const fs::path folder = outer.path() / "unchecked";
    fs::create_directory(folder);
    for (int file = 0; file < files; ++file) std::ofstream(folder / std::to_string(file)) << file;
    std::latch ready(2);
    const std::jthread publisher([&] {
      ready.arrive_and_wait();
      std::error_code gone;
      for (int file = 0; file < files; ++file) {
        fs::rename(folder / std::to_string(file), outer.path() / "published", gone);
      }
    });
    ready.arrive_and_wait();
    remove_scratch_folder(folder);
    ASSERT_FALSE(fs::exists(folder));
  }
}

}  // namespace
}  // namespace patchcensus
