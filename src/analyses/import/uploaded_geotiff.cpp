#include "analyses/import/uploaded_geotiff.h"

#include "analyses/import/url_source.h"
#include "base/bytes.h"
#include "raster/files/locations.h"

namespace patchcensus {
namespace {

constexpr FormatTag piece_tag = "PCupl001";

std::string piece_key(const std::string& path, uint64_t number) {
  return fmt::format("{}.{}.piece", path, number);
}

class UploadedFile final : public SourceFile {
 public:
  UploadedFile(std::shared_ptr<Store> store, std::string path, uint64_t size_bytes)
      : store_(std::move(store)), path_(std::move(path)) {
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
  [[nodiscard]] Result<> hold(uint64_t number) {
    if (held_ == number) return {};
    const auto sealed = store_->get(piece_key(path_, number));
    if (!sealed && sealed.error().problem != Problem::not_found) return fail(sealed.error());
    const auto body = sealed.and_then([](const auto& bytes) { return unseal(piece_tag, bytes); });
    const uint64_t size =
        std::min(upload_piece_bytes, facts.size_bytes - number * upload_piece_bytes);
    if (!body || body->size() != size) {
      return fail(Problem::bad_input, "its piece {} is missing or damaged", number);
    }
    piece_ = *body;
    held_ = number;
    return {};
  }

  std::shared_ptr<Store> store_;
  std::string path_;
  std::optional<uint64_t> held_;
  std::string piece_;
};

}  // namespace

Result<> put_upload_piece(Store& store, const std::string& folder, const std::string& file,
                          uint32_t number, std::string_view bytes) {
  return store.put(piece_key(folder + file, number), seal(piece_tag, bytes));
}

Result<std::shared_ptr<const CellSource>> open_uploaded_geotiff(
    const Json& source, const std::shared_ptr<Store>& store) {
  std::map<std::string, uint64_t> sizes;
  for (const Json& file : source.at("files")) sizes[file.at("name")] = file.at("bytes");
  const std::string folder = source.at("upload");
  TRY_ASSIGN(RasterOptions options, options_for_stranger(source));
  options.open_upload = [store, folder, sizes](const std::string& name) -> OpenedFile {
    const auto size = sizes.find(name);
    if (size == sizes.end()) return fail(Problem::not_found, "it was not uploaded");
    return std::make_unique<UploadedFile>(store, folder + name, size->second);
  };
  const std::string name = source.at("files").at(0).at("name");
  return open_raster(fmt::format("{}{}", upload_scheme, name), options);
}

}  // namespace patchcensus
