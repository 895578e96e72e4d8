using System;
using System.Runtime.InteropServices;

namespace Surefoot
{
    /// <summary>A game's rules, which are native code. Its clients do not need it once they are made.</summary>
    public sealed class Game : SafeHandle
    {
        Game(IntPtr game) : base(IntPtr.Zero, true)
        {
            SetHandle(game);
        }

        /// <summary>For rules in Rust. Takes over what the function named in export_game! returned.</summary>
        public static Game FromExport(IntPtr game)
        {
            CheckVersion();
            return new Game(game);
        }

        /// <summary>For rules in C. Takes the address of their SurefootRules.</summary>
        public static Game FromRules(IntPtr rules)
        {
            CheckVersion();
            IntPtr game;
            Native.Check(Native.surefoot_game_new(rules, out game));
            return new Game(game);
        }

        /// <summary>Gives later clients the servers' world file, which must be the same byte for byte.</summary>
        public void SetWorld(byte[] file)
        {
            Native.Check(Native.surefoot_game_set_world(this, file, (UIntPtr)file.Length));
        }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            Native.surefoot_game_free(handle);
            return true;
        }

        static void CheckVersion()
        {
            if (Native.surefoot_abi_version() != Native.AbiVersion)
                throw new NotSupportedException("the native library is of another version of Surefoot than this package");
        }
    }
}
