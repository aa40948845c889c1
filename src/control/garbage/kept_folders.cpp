#include "control/garbage/kept_folders.h"

#include <boost/algorithm/string/replace.hpp>
#include <sstream>

#include "base/bytes.h"
#include "control/garbage/suspects.h"
#include "control/store_layout.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag kept_tag = "PCkep001";

}  // namespace

Result<> keep_present_folders(Store& store) {
  std::string lines;
  TRY_ASSIGN(const auto suspects, list_suspects(store));
  for (const Suspect& suspect : suspects) {
    if (suspect.area == maps_area) {
      TRY_ASSIGN(const auto folders, list_attempt_folders(store, suspect));
      for (const std::string& folder : folders) lines += folder + "\n";
    } else if (suspect.area == uploads_area) {
      TRY_ASSIGN(const auto objects, store.list(suspect.folder()));
      if (find_promised(objects, geojson_key(suspect.id))) lines += suspect.folder() + "\n";
    }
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
  // A take-over by 7bab56d9 wrote this ending twice.
  std::istringstream lines(
      boost::replace_all_copy(std::string(*body), apart_ending + apart_ending, apart_ending));
  for (std::string line; std::getline(lines, line);) folders.insert(line);
  return folders;
}

}  // namespace patchcensus
