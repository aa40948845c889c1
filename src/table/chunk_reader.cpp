#include "table/chunk_reader.h"

#include <algorithm>
#include <cmath>

#include "table/encodings.h"
#include "table/footer.h"

namespace patchcensus {
namespace {

// A batch may repeat a text for each of its rows, so a long one could exhaust memory.
constexpr size_t max_text_bytes = 4096;

}  // namespace

size_t ChunkReader::read_next_page(ColumnValues& values) {
  ParquetPage page = read_page(in_, buffer_);
  if (page.type == PageType::dictionary) {
    read_dictionary(page);
    page = read_page(in_, buffer_);
  }
  if (!in_.require(in_.ok() && page.type == PageType::data && page.values <= max_batch_rows)) {
    return 0;
  }
  Reader body(page.body);
  std::visit([&](auto& typed) { decode(page, body, typed); }, values);
  return in_.require(body.finished()) ? page.values : 0;
}

void ChunkReader::read_dictionary(const ParquetPage& page) {
  Reader body(page.body);
  body.require(numbers_.empty() && texts_.empty() && page.values <= max_row_group_rows);
  for (size_t i = 0; i < page.values && body.ok(); ++i) {
    if (type_ == ColumnType::text) {
      body.require(texts_.emplace_back(body.raw(body.fixed<uint32_t>())).size() <= max_text_bytes);
    } else {
      numbers_.push_back(read_plain(body));
    }
  }
  in_.require(body.finished());
}

uint64_t ChunkReader::read_plain(Reader& in) const {
  return static_cast<uint64_t>(type_ == ColumnType::int32 ? in.fixed<int32_t>()
                                                          : in.fixed<int64_t>());
}

bool ChunkReader::decode_indexes(PageEncoding encoding, Reader& body, size_t count,
                                 size_t dictionary_size) {
  indexes_.resize(count);
  read_indexes(body, indexes_);
  uint32_t most = 0;
  for (const uint32_t index : indexes_) most = std::max(most, index);
  return body.require(body.ok() && encoding == PageEncoding::rle_dictionary &&
                      most < dictionary_size);
}

template <class Number>
void ChunkReader::decode_numbers(PageEncoding encoding, Reader& body, Number* numbers,
                                 size_t count) {
  if (encoding == PageEncoding::plain) {
    std::generate_n(numbers, count, [&] { return std::bit_cast<Number>(read_plain(body)); });
  } else if (decode_indexes(encoding, body, count, numbers_.size())) {
    for (size_t i = 0; i < count; ++i) numbers[i] = std::bit_cast<Number>(numbers_[indexes_[i]]);
  }
}

void ChunkReader::decode(const ParquetPage& page, Reader& body, IntegerValues& values) {
  values.resize(page.values);
  if (page.encoding == PageEncoding::delta_binary_packed) return read_deltas(body, values);
  decode_numbers(page.encoding, body, values.data(), values.size());
}

void ChunkReader::decode(const ParquetPage& page, Reader& body, RealValues& values) {
  values.resize(page.values);
  const size_t count = read_presence(body, values);
  if (count == values.size()) return decode_numbers(page.encoding, body, values.data(), count);
  RealValues present(count);
  decode_numbers(page.encoding, body, present.data(), count);
  for (size_t row = 0, next = 0; next < count; ++row) {
    if (!std::isnan(values[row])) values[row] = present[next++];
  }
}

void ChunkReader::decode(const ParquetPage& page, Reader& body, TextValues& runs) {
  if (!decode_indexes(page.encoding, body, page.values, texts_.size())) return;
  for (size_t row = 0; row < page.values; ++row) {
    if (row == 0 || indexes_[row] != indexes_[row - 1]) runs.push_back({texts_[indexes_[row]]});
    ++runs.back().rows;
  }
}

void ChunkReader::decode(const ParquetPage& page, Reader& body, PointValues& points) {
  points.resize(page.values);
  for (auto& point : points) {
    body.require(body.fixed<uint32_t>() == wkb_point_bytes &&
                 body.raw(wkb_point_opening.size()) == wkb_point_opening);
    point = body.fixed<PointValues::value_type>();
  }
}

void ChunkReader::decode(const ParquetPage& page, Reader& body, PolygonValues& polygons) {
  polygons.resize(page.values);
  for (std::string& wkb : polygons) wkb = body.raw(body.fixed<uint32_t>());
}

}  // namespace patchcensus
