// Values that no column of patches has today, but that a new one may have.
#include "table/row_group.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <cmath>
#include <random>

#include "table/csv_rows.h"

namespace patchcensus {
namespace {

const TableSchema schema{{"steps", ColumnType::int64, ColumnEncoding::delta},
                         {"counts", ColumnType::int64},
                         {"plain", ColumnType::int32, ColumnEncoding::plain},
                         {"sizes", ColumnType::real},
                         {"names", ColumnType::text}};

// Each value has `bits` random bits, and stays for about `run` rows.
TableBatch random_batch(size_t rows, uint64_t bits, uint64_t run, std::mt19937_64& dice) {
  TableBatch batch(schema);
  batch.rows = rows;
  int64_t value = 0;
  for (size_t row = 0; row < rows; ++row) {
    if (dice() % run == 0) value = static_cast<int64_t>(dice()) >> (64 - bits);
    std::get<IntegerValues>(batch.columns[0]).push_back(value);
    std::get<IntegerValues>(batch.columns[1]).push_back(value);
    std::get<IntegerValues>(batch.columns[2]).push_back(static_cast<int32_t>(value));
    std::get<RealValues>(batch.columns[3])
        .push_back(value % 5 == 0 ? NAN : static_cast<double>(value) / 7);
    std::get<TextValues>(batch.columns[4]).push_back({std::to_string(value), 1});
  }
  return batch;
}

std::vector<RowGroup> groups_of(const std::vector<TableBatch>& batches) {
  std::vector<RowGroup> groups;
  RowGroupWriter writer(schema, [&](RowGroup group) -> Result<> {
    groups.push_back(std::move(group));
    return {};
  });
  for (const TableBatch& batch : batches) EXPECT_TRUE(writer.add(batch));
  EXPECT_TRUE(writer.flush());
  return groups;
}

bool reads_back(const std::vector<TableBatch>& batches) {
  std::string written;
  std::string read;
  for (const TableBatch& batch : batches) append_csv(batch, written);
  for (const auto& [info, bytes] : groups_of(batches))
    read += row_group_as_csv(schema, info, bytes).value();
  return read == written;
}

RC_GTEST_PROP(RowGroup, KeepsNumbersOfAnyWidthWithRunsAndNulls, (uint64_t seed)) {
  std::mt19937_64 dice(seed);
  std::vector<TableBatch> batches;
  for (uint64_t left = dice() % 4; left > 0; --left) {
    batches.push_back(random_batch(1 + dice() % 700, 1 + dice() % 64, 1 << dice() % 10, dice));
  }
  RC_ASSERT(reads_back(batches));
}

TEST(RowGroup, KeepsMoreValuesThanADictionaryHolds) {
  std::mt19937_64 dice(1);
  std::vector<TableBatch> batches;
  for (int i = 0; i < 5; ++i) batches.push_back(random_batch(max_batch_rows, 40, 1, dice));
  EXPECT_TRUE(reads_back(batches));
}

TEST(RowGroup, KnowsTheRangeAndTheNullsOfEachColumn) {
  TableBatch batch(schema);
  batch.rows = 3;
  batch.columns = {IntegerValues{5, -7, 6}, IntegerValues{5, -7, 6}, IntegerValues{5, -7, 6},
                   RealValues{2.5, NAN, 0}, TextValues{{"é", 1}, {"z", 2}}};
  const auto chunks = groups_of({batch}).front().info.chunks;
  for (const size_t column : {0, 1}) {
    EXPECT_EQ(Reader(chunks[column].least).fixed<int64_t>(), -7);
    EXPECT_EQ(Reader(chunks[column].most).fixed<int64_t>(), 6);
  }
  EXPECT_EQ(chunks[2].least, "\xf9\xff\xff\xff");
  EXPECT_TRUE(std::signbit(Reader(chunks[3].least).fixed<double>()));
  EXPECT_EQ(Reader(chunks[3].most).fixed<double>(), 2.5);
  EXPECT_EQ(chunks[3].nulls, 1);
  EXPECT_EQ(chunks[4].least + chunks[4].most, "zé");  // Bytes compare as unsigned.
}

}  // namespace
}  // namespace patchcensus
