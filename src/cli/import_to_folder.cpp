#include "cli/import_to_folder.h"

#include <filesystem>
#include <regex>

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "cli/command.h"
#include "cli/keep_freed_memory.h"
#include "cli/progress_bar.h"
#include "cli/table.h"
#include "packed/packed_map.h"
#include "packed/write_map.h"
#include "store/files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

// Empties a folder that holds only what an unfinished import writes, and touches no other.
Result<> clear_leftovers(const fs::path& folder) {
  static const std::regex ours(R"(\d+-[0-9a-f]{16}\.[a-z]+(\..*\.tmp)?|manifest\..*\.tmp|index)");
  std::error_code error;
  std::vector<fs::path> leftovers;
  for (const auto& entry : fs::directory_iterator(folder, error)) {
    if (!std::regex_match(entry.path().filename().string(), ours)) {
      return fail(Problem::bad_input,
                  "{} is not empty, and an imported map never changes; choose a new folder.",
                  folder.string());
    }
    leftovers.push_back(entry.path());
  }
  for (const fs::path& path : leftovers) fs::remove_all(path, error);
  if (error) return file_error("clear", folder, error);
  return {};
}

Result<> add_chips(const PackedMap& map, int threads) {
  ProgressBar bar("Indexing", map.info().rect().cell_count());
  const ProgressSink progress = bar.sink();
  FirstError error;
  in_parallel(threads, map.manifest().packs.size(), [&](const auto& next) {
    for (auto pack = next(); pack && !error.failed(); pack = next()) {
      error.note(map.add_to_cache(*pack, PackFile::chips));
      if (progress) progress(map.manifest().grid().rect_of(*pack).cell_count());
    }
  });
  return error.result();
}

Result<Manifest> write_into(const CellSource& source, const std::string& folder, int threads) {
  TRY(sync_folder(fs::absolute(folder) / ".."));
  TRY_ASSIGN(const auto store, open_store({.location = folder}));
  ProgressBar bar("Importing", source.info().rect().cell_count());
  const auto cache = cache_of_folder(folder);
  return write_packed_map(source, {.store = *store, .cache = cache.get()}, threads, bar.sink());
}

}  // namespace

Result<> import_to_folder(const CellSource& source, const std::string& folder, int threads,
                          bool for_regions) {
  share_freed_memory(1792 << 20);
  std::error_code error;
  const bool created = fs::create_directories(folder, error);
  if (error) return as_bad_input<void>(file_error("create", folder, error));
  TRY(as_bad_input(clear_leftovers(folder)));

  const auto manifest = as_bad_input(write_into(source, folder, threads));
  if (!manifest) {
    if (clear_leftovers(folder) && created) fs::remove(folder, error);
    return fail(manifest.error());
  }
  if (for_regions) {
    TRY_ASSIGN(auto store, open_store({.location = folder}));
    TRY_ASSIGN(const auto map, PackedMap::open(std::move(store), "", cache_of_folder(folder)));
    TRY(add_chips(*map, threads));
  }
  print_warnings(source.info().warnings);
  fmt::print(stderr, "Imported {} cells in {} classes to {}, in {} MB and an index.\n",
             with_commas(static_cast<double>(source.info().rect().cell_count()), 0),
             manifest->classes.size(), folder,
             with_commas(static_cast<double>(manifest->size_bytes()) / 1e6, 1));
  return {};
}

}  // namespace patchcensus
