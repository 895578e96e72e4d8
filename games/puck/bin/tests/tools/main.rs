//! The operator's commands in a world with facts, on `surefoot store` and on PostgreSQL.

/// Makes two tests of a function that takes a [`site::Site`].
macro_rules! on_both_stores {
    ($($test:ident),+ $(,)?) => {$(
        mod $test {
            #[test]
            fn embedded() {
                super::$test(crate::site::Site::embedded());
            }

            #[test]
            fn postgres() {
                super::$test(crate::site::Site::postgres());
            }
        }
    )+};
}

#[path = "../../../../../crates/store/tests/stores/database.rs"]
#[expect(dead_code, reason = "the store's own tests use the rest")]
mod database;
mod deposed;
mod old_copies;
mod restores;
mod site;
#[path = "../../../../../sdk/tests/studio.rs"]
#[expect(dead_code, reason = "these tests compile no C, and run no trial")]
mod studio;

/// What `database.rs` takes from the store's tests.
mod subject {
    pub fn wait_for(what: &str, look: impl Fn() -> Option<()>) {
        crate::studio::wait_until(what, || look().is_some());
    }
}
