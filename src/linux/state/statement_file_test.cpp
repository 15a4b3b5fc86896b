#include "state/statement_file.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "os/files.hpp"
#include "os/temporary_directory.hpp"
#include "trust/test_authority.hpp"

namespace vento {
namespace {

using testing::ElementsAre;
using trust_test::get_authority;
using trust_test::get_other_authority;
using trust_test::revoke_ids;

class StatementFileTest : public testing::Test {
 protected:
  static constexpr Instant kNow{1h};

  StatementFileTest() {
    store.set_authorities({get_authority().get_public_key(), get_other_authority().get_public_key()});
  }

  [[nodiscard]] std::vector<NodeId> load_revoked_ids() const {
    TrustStore loaded;
    const StatementFile reader(kNow, directory, loaded);
    loaded.set_authorities({get_authority().get_public_key(), get_other_authority().get_public_key()});
    return loaded.get_revoked_ids();
  }

  TemporaryDirectory temporary_directory;
  const std::string directory = temporary_directory.get_path();
  const std::string path = directory + "/revocations";
  TrustStore store;
  StatementFile file{kNow, directory, store};
};

TEST_F(StatementFileTest, ADamagedLineCostsOnlyItsOwnList) {
  revoke_ids(store, {1});
  revoke_ids(store, {2}, get_other_authority());
  file.poll(kNow);
  EXPECT_THAT(load_revoked_ids(), ElementsAre(1, 2));
  std::string text = read_file(path, 4096);
  // This character encodes a part of the first list's ID.
  text[50] = text[50] == 'A' ? 'B' : 'A';
  std::ofstream(path) << text;
  EXPECT_THAT(load_revoked_ids(), testing::AnyOf(ElementsAre(1), ElementsAre(2)));
}

TEST_F(StatementFileTest, AWriteKeepsWhatARestoredFileHas) {
  TrustStore backup;
  backup.set_authorities({get_authority().get_public_key()});
  revoke_ids(backup, {1});
  std::ofstream(path) << encode_statements(backup);
  revoke_ids(store, {2});
  file.poll(kNow);
  EXPECT_THAT(store.get_revoked_ids(), ElementsAre(1, 2));
  EXPECT_THAT(load_revoked_ids(), ElementsAre(1, 2));
}

TEST_F(StatementFileTest, TheEndOfABurstIsWrittenAtTheDeadline) {
  for (NodeId id = 1; id <= 10; ++id) {
    revoke_ids(store, {id});
    file.poll(kNow);
  }
  EXPECT_LT(load_revoked_ids().size(), 10);
  ASSERT_LE(file.get_next_deadline(), kNow + 2s);
  file.poll(file.get_next_deadline());
  EXPECT_EQ(load_revoked_ids().size(), 10);
  EXPECT_EQ(file.get_next_deadline(), kNever);
}

}  // namespace
}  // namespace vento
