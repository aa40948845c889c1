#include "control/garbage/kept_folders.h"

#include <sstream>

#include "base/bytes.h"
#include "control/store_layout.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag kept_tag = "PCkep001";
constexpr const char* kept_key = "kept";

}  // namespace

Result<> keep_present_folders(Store& store) {
  std::string lines;
  TRY_ASSIGN(const auto imports, store.list_folders(maps_area));
  for (const std::string& id : imports) {
    TRY_ASSIGN(const auto attempts, store.list_folders(maps_area + id + "/"));
    for (const std::string& attempt : attempts) lines += map_folder(id, attempt) + "\n";
  }
  TRY_ASSIGN(const auto uploads, store.list_folders(uploads_area));
  for (const std::string& id : uploads) {
    TRY_ASSIGN(const auto objects, store.list(upload_folder(id)));
    if (find_promised(objects, geojson_key(id))) lines += upload_folder(id) + "\n";
  }
  return store.put(kept_key, seal(kept_tag, lines));
}

Result<std::set<std::string>> read_kept_folders(Store& store) {
  std::set<std::string> folders;
  const auto bytes = store.get(kept_key);
  if (!bytes && bytes.error().problem == Problem::not_found) return folders;
  TRY(bytes);
  const auto body = unseal(kept_tag, *bytes);
  if (!body) return damaged_object(kept_key, body.error().message, "restore or remove it");
  std::istringstream lines{std::string(*body)};
  for (std::string line; std::getline(lines, line);) folders.insert(line);
  return folders;
}

}  // namespace patchcensus
