#include "raster/tiles/tile_listing.h"

#include <cpl_string.h>
#include <cpl_vsi.h>
#include <sys/stat.h>
#include <algorithm>
#include <filesystem>

#include "base/some_of.h"
#include "raster/raster_file.h"
#include "raster/shared_file.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

using Files = std::vector<TileFile>;

// This also keeps out a key with ".." in it, which a server might resolve to another place.
bool is_hidden(const std::string& name) {
  return name.starts_with('.') || name.find("/.") != std::string::npos;
}

bool is_tile(std::string name) {
  for (char& letter : name) letter = std::tolower(static_cast<unsigned char>(letter));
  return name.ends_with(".tif") || name.ends_with(".tiff");
}

bool is_mask(std::string_view name) {
  return name.ends_with(".msk") && is_tile(std::string(name.substr(0, name.size() - 4)));
}

tl::unexpected<Error> cannot_list(const std::string& folder, const std::string& reason) {
  return fail(Problem::bad_input, "{} cannot be listed ({}); check the path and its rights.",
              folder, reason);
}

Result<std::string> version_of(const fs::path& path, const std::string& shown_name) {
  struct stat facts{};
  if (stat(path.c_str(), &facts) != 0 || !S_ISREG(facts.st_mode)) {
    return fail(Problem::bad_input, "The tile {} is missing or is not a plain file; restore it.",
                shown_name);
  }
  return fmt::format("{} {}.{}", facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
}

// `path` is where to look, and `folder` is what the user calls that place.
Result<Files> list_on_disk(const fs::path& path, const std::string& folder, bool follows_links) {
  Files files;
  std::error_code error;
  const auto how =
      follows_links ? fs::directory_options::follow_directory_symlink : fs::directory_options::none;
  for (fs::recursive_directory_iterator at(path, how, error), end; !error && at != end;
       at.increment(error)) {
    const std::string name = at->path().lexically_relative(path);
    std::error_code gone;
    if (is_hidden(name)) {
      at.disable_recursion_pending();
    } else if (!follows_links && at->is_symlink(gone) &&
               (is_tile(name) || at->is_directory(gone))) {
      return link_refused(folder + name);
    } else if ((is_tile(name) || is_mask(name)) && !at->is_directory(gone)) {
      TRY_ASSIGN(std::string version, version_of(at->path(), folder + name));
      files.push_back({name, std::move(version)});
    }
  }
  if (error) return cannot_list(folder, error.message());
  return files;
}

Result<Files> list_in_store(const std::string& folder, StoreSettings s3) {
  s3.location = folder;
  TRY_ASSIGN(const auto store, open_store(s3));
  const auto objects = store->list("");
  if (!objects) {
    const auto& [problem, message] = objects.error();
    return fail(Error{problem == Problem::denied ? Problem::bad_input : problem, message});
  }
  Files files;
  for (const ObjectInfo& object : *objects) {
    files.push_back({object.key, fmt::format("{} {}", object.size_bytes, object.version)});
  }
  return files;
}

Result<Files> list_with_gdal(const std::string& folder) {
  TRY(load_gdal());
  const ErrorTrap trap;
  VSIDIR* directory = GDAL(VSIOpenDir)(gdal_path_of(folder).c_str(), /*nRecurseDepth=*/-1, nullptr);
  if (directory == nullptr) {
    return fail(Problem::bad_input,
                "{} cannot be listed; check the address, the credentials and the server.", folder);
  }
  Files files;
  while (const VSIDIREntry* entry = GDAL(VSIGetNextDirEntry)(directory)) {
    if (VSI_ISDIR(entry->nMode)) continue;
    const std::string etag = text_of(GDAL(CSLFetchNameValue)(entry->papszExtra, "ETag"));
    files.push_back({entry->pszName, fmt::format("{} {} {}", entry->nSize, entry->nMTime, etag)});
  }
  GDAL(VSICloseDir)(directory);
  if (trap.sprung()) return cannot_list(folder, trap.reason());
  return files;
}

Result<Files> list_files(const std::string& folder, const RasterOptions& options) {
  if (!options.untrusted) {
    const std::string path = gdal_path_of(folder);
    return path.starts_with("/vsi") ? list_with_gdal(folder) : list_on_disk(path, folder, true);
  }
  if (!folder.starts_with(file_scheme)) return list_in_store(folder, options.s3);
  TRY_ASSIGN(const auto opened, SharedFile::open(folder, options.allowed_folder));
  return list_on_disk(opened->path(), folder, false);
}

}  // namespace

bool is_folder_url(std::string_view url) {
  return url.ends_with('/') &&
         (url.starts_with("s3://") || url.starts_with(file_scheme) || url.starts_with("/vsi"));
}

Result<Files> list_tiles(const std::string& folder, const RasterOptions& options) {
  TRY_ASSIGN(Files files, list_files(folder, options));
  std::erase_if(files, [](const TileFile& file) { return is_hidden(file.name); });
  const auto mask = std::ranges::find_if(files, is_mask, &TileFile::name);
  if (mask != files.end() && options.untrusted && options.nodata != no_data) {
    return fail(Problem::bad_input,
                "{}{} masks cells of a tile, but workers read no side files; import with --upload.",
                folder, mask->name);
  }
  std::erase_if(files, [](const TileFile& file) { return !is_tile(file.name); });
  if (files.size() > max_tiles) {
    return fail(Problem::bad_input, "{} holds more than {} tiles; join them into larger ones.",
                folder, max_tiles);
  }
  std::ranges::sort(files);
  return files;
}

Result<> check_listing(const std::string& folder, const RasterOptions& options, Files before) {
  TRY_ASSIGN(const Files now, list_tiles(folder, options));
  std::ranges::sort(before);
  const auto has = [](const Files& files, const TileFile& file) {
    return std::ranges::binary_search(files, file.name, {}, &TileFile::name);
  };
  std::vector<std::string> changes;
  for (const TileFile& file : before) {
    if (std::ranges::binary_search(now, file)) continue;
    changes.push_back(file.name + (has(now, file) ? " changed" : " was removed"));
  }
  for (const TileFile& file : now) {
    if (!has(before, file)) changes.push_back(file.name + " was added");
  }
  if (changes.empty()) return {};
  return fail(Problem::bad_input,
              "While the tiles in {} were being read, {}; try again when nothing writes there.",
              folder, some_of(changes));
}

}  // namespace patchcensus
