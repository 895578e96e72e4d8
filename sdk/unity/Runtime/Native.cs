// The functions of surefoot.h that this package uses.

using System;
using System.Runtime.InteropServices;

namespace Surefoot
{
    static class Native
    {
        /// <summary>Your game's library, as surefoot.dll or libsurefoot.so.</summary>
        const string Library = "surefoot";
        public const uint AbiVersion = 6;
        public const int MaxNeighbours = 2560;
        public const int MaxBodies = 16;
        public const int OutfitBytes = 24;

        /// <summary>Throws if the call failed. Otherwise says whether it gave anything.</summary>
        public static bool Check(Result result)
        {
            if (result < 0) throw new SurefootException(result);
            return result == Result.Ok;
        }

        [DllImport(Library)] public static extern uint surefoot_abi_version();
        [DllImport(Library)] public static extern IntPtr surefoot_result_text(Result result);
        [DllImport(Library)] public static extern Result surefoot_game_new(IntPtr rules, out IntPtr game);
        [DllImport(Library)] public static extern Result surefoot_game_set_world(Game game, byte[] file, UIntPtr size);
        [DllImport(Library)] public static extern void surefoot_game_free(IntPtr game);
        [DllImport(Library)] public static extern Result surefoot_client_new(Game game, ulong now, string token, out ClientHandle client);
        [DllImport(Library)] public static extern void surefoot_client_free(IntPtr client);
        [DllImport(Library)] public static extern Result surefoot_client_set_token(ClientHandle client, ulong now, string token);
        [DllImport(Library)] public static extern Result surefoot_client_set_view_servers(ClientHandle client, string servers);
        [DllImport(Library)] public static extern Result surefoot_client_set_send_rate(ClientHandle client, uint hz);
        [DllImport(Library)] public static extern Result surefoot_client_set_view_rate(ClientHandle client, uint hz);
        [DllImport(Library)] public static extern Result surefoot_client_leave(ClientHandle client);
        [DllImport(Library)] public static extern Result surefoot_client_receive(ClientHandle client, ulong now);
        [DllImport(Library)] public static extern Result surefoot_client_send(ClientHandle client, ulong now);
        [DllImport(Library)] public static extern Result surefoot_client_input_due(ClientHandle client, ulong now);
        [DllImport(Library)] public static extern Result surefoot_client_push_input(ClientHandle client, ulong now, IntPtr input, UIntPtr size);
        [DllImport(Library)] public static extern Result surefoot_client_view(ClientHandle client, ulong now, out View view);
        [DllImport(Library)] public static extern Result surefoot_client_predicted(ClientHandle client, IntPtr state, UIntPtr size);
        [DllImport(Library)] public static extern Result surefoot_client_confirmed(ClientHandle client, IntPtr state, UIntPtr size);
        [DllImport(Library)] public static extern Result surefoot_client_neighbours(ClientHandle client, ulong now, [Out] Neighbour[] neighbours, UIntPtr capacity, out UIntPtr count);
        [DllImport(Library)] public static extern Result surefoot_client_outfit(ClientHandle client, ulong session, [Out] byte[] outfit);
        [DllImport(Library)] public static extern Result surefoot_client_guessed_mm(ClientHandle client, ulong session, [Out] double[] guessedMm);
        [DllImport(Library)] public static extern Result surefoot_client_near_bodies(ClientHandle client, [Out] NearBody[] bodies, UIntPtr capacity, out UIntPtr count);
        [DllImport(Library)] public static extern Result surefoot_client_mount(ClientHandle client, ulong rider, out ulong mount);
        [DllImport(Library)] public static extern Result surefoot_client_marks(ClientHandle client, out uint marks);
        [DllImport(Library)] public static extern Result surefoot_client_figures(ClientHandle client, ulong now, [Out] Neighbour[] figures, UIntPtr capacity, out UIntPtr count);
    }

    sealed class ClientHandle : SafeHandle
    {
        public ClientHandle() : base(IntPtr.Zero, true) { }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            Native.surefoot_client_free(handle);
            return true;
        }
    }
}
