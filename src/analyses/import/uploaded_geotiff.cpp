#include "analyses/import/uploaded_geotiff.h"

#include "analyses/import/url_source.h"
#include "base/bytes.h"
#include "base/text.h"
#include "raster/files/locations.h"
#include "raster/files/side_files.h"

namespace patchcensus {
namespace {

constexpr FormatTag piece_tag = "PCupl001";

constexpr std::string_view piece_ending = ".piece";

// A piece's key is its place, its checksum and that ending. So a late copy with other bytes cannot
// replace the piece under a running import: it becomes a second object, which is refused.
std::string place_of(const std::string& path, uint64_t number) {
  return fmt::format("{}.{}", path, number);
}

using PiecesByPlace = std::map<std::string, ObjectInfo>;

Result<PiecesByPlace> list_pieces(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto objects, store.list(folder));
  PiecesByPlace keys;
  for (const ObjectInfo& object : objects) {
    const std::string& key = object.key;
    if (!key.ends_with(piece_ending)) continue;
    const std::string place = key.substr(0, key.rfind('.', key.size() - piece_ending.size() - 1));
    if (!keys.try_emplace(place, object).second) {
      return fail(Problem::bad_input,
                  "The piece {} was sent twice with different bytes; upload the file afresh.",
                  place.substr(folder.size()));
    }
  }
  return keys;
}

// libtiff trusts a file's size when it makes room for the lists in its header.
Result<> check_is_whole(const PiecesByPlace& pieces, const std::string& folder,
                        const std::string& name, uint64_t size_bytes) {
  for (uint64_t number = 0, at = 0; at < size_bytes; ++number, at += upload_piece_bytes) {
    const auto piece = pieces.find(place_of(folder + name, number));
    if (piece == pieces.end() ||
        piece->second.size_bytes < std::min(upload_piece_bytes, size_bytes - at)) {
      return fail(Problem::bad_input,
                  "{} could not be read (its piece {} is missing or damaged); upload it again.",
                  name, number);
    }
  }
  return {};
}

class UploadedFile final : public SourceFile {
 public:
  UploadedFile(std::shared_ptr<Store> store, std::shared_ptr<const PiecesByPlace> keys,
               std::string path, uint64_t size_bytes)
      : store_(std::move(store)), keys_(std::move(keys)), path_(std::move(path)) {
    facts = {.version = "uploaded", .size_bytes = size_bytes};
  }

  [[nodiscard]] Result<std::string> read(uint64_t offset, std::span<char> bytes) override {
    while (!bytes.empty()) {
      TRY(hold(offset / upload_piece_bytes));
      const size_t count = piece_.copy(bytes.data(), bytes.size(), offset % upload_piece_bytes);
      if (count == 0) return fail(Problem::bad_input, "it ends early");
      offset += count;
      bytes = bytes.subspan(count);
    }
    return facts.version;
  }

  [[nodiscard]] uint64_t read_ahead_bytes() const override { return 64 << 10; }

 private:
  [[nodiscard]] static tl::unexpected<Error> missing(uint64_t number) {
    return fail(Problem::bad_input, "its piece {} is missing", number);
  }

  [[nodiscard]] Result<> hold(uint64_t number) {
    if (held_ == number) return {};
    const auto key = keys_->find(place_of(path_, number));
    if (key == keys_->end()) return missing(number);
    const auto sealed = store_->get(key->second.key);
    if (!sealed && sealed.error().problem == Problem::not_found) return missing(number);
    if (!sealed) return fail(sealed.error());
    const auto body = unseal(piece_tag, *sealed);
    const uint64_t size =
        std::min(upload_piece_bytes, facts.size_bytes - number * upload_piece_bytes);
    if (!body || body->size() != size)
      return fail(Problem::bad_input, "its piece {} is damaged or has the wrong size", number);
    piece_ = *body;
    held_ = number;
    return {};
  }

  std::shared_ptr<Store> store_;
  std::shared_ptr<const PiecesByPlace> keys_;
  std::string path_;
  std::optional<uint64_t> held_;
  std::string piece_;
};

}  // namespace

Result<> put_upload_piece(Store& store, const std::string& folder, const std::string& file,
                          uint32_t number, std::string_view bytes) {
  return store.put(
      fmt::format("{}.{:016x}{}", place_of(folder + file, number), checksum(bytes), piece_ending),
      seal(piece_tag, bytes));
}

std::vector<std::string> patterns_of_uploaded_files(const Json& source) {
  std::vector<std::string> patterns;
  if (!source.contains("files")) return patterns;
  for (const Json& file : source["files"]) {
    patterns.push_back(fmt::format("{}{}//{}", source.value("upload", ""), file.value("name", ""),
                                   file.value("bytes", uint64_t{0})));
  }
  return patterns;
}

bool is_pattern_of_pieces(const std::string& key) {
  return key.find("//") != std::string::npos;
}

Result<> check_pieces_are_present(Store& store, const std::vector<std::string>& patterns) {
  const std::string first = patterns.front().substr(0, patterns.front().find("//"));
  TRY_ASSIGN(const PiecesByPlace pieces, list_pieces(store, first.substr(0, first.rfind('/') + 1)));
  for (const std::string& pattern : patterns) {
    const std::string path = pattern.substr(0, pattern.find("//"));
    const auto size_bytes = parse_number<uint64_t>(pattern.substr(pattern.rfind('/') + 1));
    if (const auto whole = check_is_whole(pieces, "", path, size_bytes.value_or(0)); !whole)
      return fail(Error{Problem::damaged, whole.error().message});
  }
  return {};
}

Result<std::shared_ptr<const CellSource>> open_uploaded_geotiff(const Json& source,
                                                                const std::shared_ptr<Store>& store,
                                                                uint64_t memory_bytes,
                                                                uint64_t spool_bytes) {
  std::map<std::string, uint64_t> sizes;
  for (const Json& file : source.at("files")) sizes[file.at("name")] = file.at("bytes");
  const std::string folder = source.at("upload");
  TRY_ASSIGN(RasterOptions options, options_for_stranger(source, memory_bytes));
  options.spool_bytes = spool_bytes;
  TRY_ASSIGN(PiecesByPlace listed, list_pieces(*store, folder));
  for (const auto& [name, size_bytes] : sizes)
    TRY(check_is_whole(listed, folder, name, size_bytes));
  const auto keys = std::make_shared<const PiecesByPlace>(std::move(listed));
  options.open_upload = [store, keys, folder, sizes](const std::string& name) -> OpenedFile {
    auto size = sizes.find(name);
    if (size == sizes.end() && is_sought_in_any_case(name)) {
      size = std::ranges::find(sizes, in_lower_case(name),
                               [](const auto& file) { return in_lower_case(file.first); });
    }
    if (size == sizes.end()) return fail(Problem::not_found, "it was not uploaded");
    return std::make_unique<UploadedFile>(store, keys, folder + size->first, size->second);
  };
  const std::string name = source.at("files").at(0).at("name");
  return open_strangers_source({fmt::format("{}{}", upload_scheme, name), options}, std::nullopt,
                               folder);
}

}  // namespace patchcensus
