#include "cli/import_to_folder.h"

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "census/imported_map.h"
#include "cli/command.h"
#include "cli/import_folder.h"
#include "cli/keep_freed_memory.h"
#include "cli/progress_bar.h"
#include "cli/table.h"
#include "net/random_id.h"
#include "packed/write_map.h"

namespace patchcensus {
namespace {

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
  // A worker would try again when it has more memory. Nobody does that here.
  return error.result().map_error([](Error failure) {
    if (failure.problem == Problem::unavailable) failure.problem = Problem::failed;
    return failure;
  });
}

// The cache does without a file for which the disk or the memory had no room.
bool has_all(const PackedMap& map, PackFile file) {
  for (size_t pack = 0; pack < map.manifest().packs.size(); ++pack) {
    if (!map.has_cached(pack, file)) return false;
  }
  return true;
}

Result<Manifest> write_into(const CellSource& source, const std::string& folder, int threads) {
  TRY_ASSIGN(const auto store, open_store({.location = folder}));
  ProgressBar bar("Importing", source.info().rect().cell_count());
  const auto cache = cache_of_folder(folder);
  return write_packed_map(source, {.store = *store, .cache = cache.get()}, threads, bar.sink());
}

}  // namespace

Result<std::shared_ptr<const CellSource>> copy_beside(const std::string& folder,
                                                      const CellSource& source, int threads) {
  const auto path =
      (std::filesystem::path(folder) / "..").lexically_normal() / (".importing-" + new_random_id());
  std::error_code error;
  for (std::filesystem::directory_iterator at(path.parent_path() / ".", error), end;
       !error && at != end; at.increment(error)) {
    if (at->path().filename().string().starts_with(".importing-"))
      ImportFolder::remove_if_abandoned(*at);
  }
  const auto copy =
      std::make_shared<std::pair<ImportFolder, std::unique_ptr<PackedMap>>>(path, nullptr);
  TRY(copy->first.claim());
  TRY_ASSIGN(std::shared_ptr<Store> store, open_store({.location = path.generic_string()}));
  ProgressBar bar("Reading", source.info().rect().cell_count());
  TRY(write_packed_map(source, {.store = *store}, threads, bar.sink()));
  TRY_ASSIGN(copy->second, open_imported_map(store, ""));
  return std::shared_ptr<const CellSource>(copy, copy->second.get());
}

Result<> import_to_folder(const CellSource& source, const std::string& folder, int threads,
                          bool for_regions) {
  share_freed_memory(1792 << 20);
  ImportFolder place(folder);
  TRY(as_bad_input(place.claim()));
  TRY_ASSIGN(const Manifest manifest, as_bad_input(write_into(source, folder, threads)));
  TRY_ASSIGN(auto store, open_store({.location = folder}));
  TRY_ASSIGN(const auto map, PackedMap::open(std::move(store), "", cache_of_folder(folder)));
  if (for_regions) TRY(add_chips(*map, threads));
  place.keep();
  print_warnings(all_warnings_of(source));
  const bool has_index =
      has_all(*map, PackFile::index) && (!for_regions || has_all(*map, PackFile::chips));
  if (!has_index) {
    print_warnings(
        {"The disk or the memory had no room for the whole index, so jobs will be "
         "slower; the map itself is whole."});
  }
  fmt::print(stderr, "Imported {} cells in {} classes to {}, in {} MB{}.\n",
             with_commas(static_cast<double>(source.info().rect().cell_count()), 0),
             manifest.classes.size(), folder,
             with_commas(static_cast<double>(manifest.size_bytes()) / 1e6, 1),
             has_index ? " and an index" : "");
  return {};
}

}  // namespace patchcensus
