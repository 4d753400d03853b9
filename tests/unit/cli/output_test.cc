#include "support/output.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

TEST(OutputTest, PercentEncodesNbdUri) {
  EXPECT_EQ(format_nbd_uri("a b?", "/run/x&y=é%/1.sock"),
            "nbd+unix:///a%20b%3F?socket=/run/x%26y%3D%C3%A9%25/1.sock");
}

TEST(OutputTest, QuotesShellWords) {
  EXPECT_EQ(quote_shell_word("/tmp/a-1.toml"), "/tmp/a-1.toml");
  EXPECT_EQ(quote_shell_word("it's $HOME"), R"('it'\''s $HOME')");
  EXPECT_EQ(quote_shell_word(""), "''");
}

TEST(OutputTest, AlignsTableColumns) {
  const Json rows = Json::parse(
      R"([{"name": "database", "size_bytes": 2048}, {"name": "a", "size_bytes": null}])");
  EXPECT_EQ(format_table(rows, {"name", "size_bytes"}),
            "NAME      SIZE\ndatabase  2.0 KiB\na         -\n");
}

TEST(OutputTest, FieldsOmitUnknownValuesButNotZero) {
  const Json fields = Json::parse(R"({"epoch": 0, "agent": null, "error": "", "list": []})");
  EXPECT_EQ(format_fields(fields), "epoch: 0\n");
}

TEST(OutputTest, JsonStaysValidWithInvalidUtf8) {
  EXPECT_EQ(Json::parse(format_json({{"path", "a\xff"}}))["path"], "a\uFFFD");
}

}  // namespace
}  // namespace firn
